# A Python Worker reported a result as it was later

Topic: Commands

Found by a model testing the clients.

**How it showed.** A handler returned its device's status as the network went down for 3 s. The device reset that dict, and the task got the reset one.

**Cause.** The object was kept, and encoded anew for each copy.

**Fix.** A Worker copies the result as its handler returns. Every request is also encoded only once, so that no retry differs from its original.

**Test.** `test_a_result_is_reported_as_it_was_returned`.
