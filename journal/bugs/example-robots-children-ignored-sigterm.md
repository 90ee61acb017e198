# A forked child of the example robot ignored `terminate()`

Topic: Workers

A model that read the example listed it as a lead. The example forks nothing, but programs are copied from it.

**How it showed.** A handler started a child with `multiprocessing`'s `fork`, and called `terminate()`. The child ran on to its end.

**Cause.** It inherited the handler of SIGTERM, which asks a worker to stop that does not run in the child.

**Fix.** The example gives each child the default action back, with `os.register_at_fork`. It costs nothing. A signal in the instant before that hook is still lost.

**Test.** `SignalsTest.test_a_child_of_the_example_robot_can_be_terminated`.
