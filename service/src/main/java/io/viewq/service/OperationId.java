package io.viewq.service;

record OperationId(String session, long seq) {}
