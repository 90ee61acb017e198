# A certificate that became valid while it was tried was refused for good

Topic: Tokens and certificates

Found by a model.

**How it showed.** Now and then a node never took up a renewed certificate whose start lay just ahead. At a start it would exit with 2, which ends systemd's retries.

**Cause.** A node rehearses a handshake with its files, and after a failure looks at the dates to learn whether time may mend it. If the
certificate became valid between the two, the dates looked right, and the failure passed for one that needs an operator.

**Fix.** The dates are checked against the time before the handshake too.

**Cost.** None.

**Test.** `RenewalTest.aCertificateThatBecomesValidWhileItIsTriedIsWorthAnotherTry`.
