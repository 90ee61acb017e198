# With TLS, a child of `fork` can hang in its first call

Topic: The Python client

Found by a model testing the clients. It was [traced and fixed later](../decisions/children-of-fork.md).

**How it showed.** On Python 3.11, 3 of about 9,600 children stood in `ssl`'s `_wrap_socket` past `timeout_s`, while a thread of the parent made connections. None of 1,879 did on 3.13.

**Cause.** Probably a lock of OpenSSL was held at the fork. That was not traced.

**A possible fix.** A fork could wait until no thread is inside OpenSSL. Handshakes and reads block there for seconds, so all of them would first have to be made in steps that never block.

**Test.** None, since nothing makes it happen at will.
