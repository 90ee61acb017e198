# A Worker that woke after a day ended its successor

Topic: Workers

Found by a model testing the clients.

**How it showed.** A device slept, and a spare took its name. When it woke 26 hours later, it took the name back, and the spare failed. It waited out the spare's leases, so no two robots moved.

**Cause.** A superseded session is forgotten after a day, and then counts as expired. A Worker answered that by opening a new one over whichever generation it was told of.

**Fix.** In place of an expired session, a Worker replaces none with a higher generation, and fails as superseded. It still replaces a lower one, which only a recovery can have brought back.
The rule is part of the opening. A read before it would leave a gap, which a loss of Wi-Fi can make long.

A restore ends all sessions. If two processes of one name both had sessions before it, and neither has heard of the other, the first to get through now keeps the name. Before, the last did, and that is usually the older one, which was cut off.

**Cost.** The manual now promises that a session's name ends with its generation, as it always has. Java has one more public method, `Zone.reopen`, since its Worker is in another package.

**Tests.** `WorkerOpeningTest`, and `test_it_leaves_its_name_to_a_process_that_took_it_over_a_day_ago`.
