# A Worker that wakes after a day ends its successor

Found by a model testing the clients. It is open.

**How it shows.** A device sleeps, and a spare takes its name. When it wakes 26 hours later, it takes the name back, and the spare fails. It waits out the spare's leases, so no two robots move.

**Cause.** A superseded session is forgotten after a day, and then counts as expired. A Worker answers that by opening a new one, as it must after a restore.

**What was weighed.** A Worker could fail if the name has a newer session by then. After a restore, whichever process got through first would then keep the name, even the older one. So the Worker must first be able to tell a restore from an expiry.

**Test.** `test_it_leaves_its_name_to_a_process_that_took_it_over_a_day_ago` is expected to fail.
