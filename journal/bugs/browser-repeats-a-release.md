# The dashboard denied a release that had happened

Topic: The dashboard and alerts

Found by a model testing the dashboard behind a TCP balancer.

**How it showed.** A node applied a release and died. Chromium sent the POST again by itself, another node answered 503, and the page said "It was not released".

**Cause.** The page counted only its own requests as copies.

**Fix.** Once the release has been sent, a 429 or 5xx leaves its outcome in doubt, as in the manual's recipe.

**Cost.** The page sometimes says "may have been released" where it was not. **Try again** settles it.

**Test.** "a release that the browser has repeated by itself is not denied", in `supervisor.test.js`.
