# A call under way made the Python client forget to prefer its zone's replicas

Topic: The Python client

Found through a test that failed once on a busy machine.

**How it showed.** The client had learned where its zone was, and went on sending everything through another node.

**Cause.** Each answer put its node first. If the replicas had been put first meanwhile, that undid it, and they are put first only when they change.

**Fix.** An answer from the call's first choice changes no order.

**Test.** `DiscoveryTest.test_a_call_that_began_before_the_replicas_were_learned_does_not_undo_that`.
