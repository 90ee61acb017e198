# The HTTP recipe handed over a task that another robot held

Topic: The API

Found by a model testing the clients.

## How it showed

A claim's answer stalled for 8 s after its first packet, and a supervisor gave the task to another robot. The manual's code returned the task unchecked.

## Cause

It stopped its clock when the headers had come. It also started the clock after sending, read only the wall clock, and never checked an opening's `held`.

## Fix

It times from before the request to the answer's last byte, by both clocks, and checks every answer that has claims. The check leaves payloads out, or a large answer's replay would be as late as the answer.

Both clients time the whole answer. Python's clock for a read began just after the request had left, and now begins before.

## Tests

`test_recipe.py` runs the code as printed, with a stall at each byte of the answers to a claim, a `resolve`, an `extend` and an opening.
`test_late_answers.py` does the same to the Python client's claim and `held_by`, and `LateAnswerTest` stalls Java's claim at one place. Those two passed before.
