# A cluster id with a newline made Python retry for ever

Topic: The Python client

Found by a model reading the Python client.

An id that was read from a file kept its line end. No request could be built with it, and that counted as a node's failure. The id is now stripped, as the token is, and any other that is not a line of ASCII is refused at once.

**Test.** `test_an_unfit_cluster_id_is_refused_at_once` in `python/tests/test_client.py`.
