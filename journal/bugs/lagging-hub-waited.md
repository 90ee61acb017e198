# The only replica that could lead waited 11 s

Topic: Commands

**Found** by a model testing the rules for long links. Five nodes reached only one of them, which lagged.

**Cause.** A replica that lags behind a majority left them 10 s. They may be standing back for slow links, and it may have to fetch their log through a bad one. It waited as long when all links were good.

**Fix.** It waits those 10 s only if, in this outage, a node that answers has been slow or a link to one has not been clear (`Search`). No format changed.

**Test.** `PartialLinkScenariosTest.aHubThatLagsBySecondsLeadsSoon` took 11.2 s with four seeds, and now stays under its 5 s with all of 16.
