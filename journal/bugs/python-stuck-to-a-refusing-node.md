# One node that refused a token captured Python clients

Topic: The Python client

Found by a model testing the clients.

**How it showed.** One node's wall clock was two hours ahead, so it took tokens for expired. After the other two had been restarted in turn, 9 of 12 clients failed every call with `AccessError`.

**Cause.** The client stays with the node that answered last, and a 401 counted as an answer. So did a page from something that is no node.

**Fix.** The first such answer in a call counts as that address's failure, and the call goes on at the next. The call ends if a second address agrees, or if no other could be reached in a whole round.

**Cost.** A call with a bad token sends two requests.

**Test.** `test_so_is_one_that_alone_refuses_the_token_or_is_no_node` in `python/tests/test_retries.py`.
