package io.viewq.service;

record QueueName(String zone, String queue) {}
