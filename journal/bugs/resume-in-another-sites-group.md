# A site's token wrote into another site's quarantine, and saw other zones' names

Topic: Tokens and certificates

Found by a model that tested certificates, tokens and bad input.

**How it showed.** wh03's supervisor sent 1,000 resumes of its own prefixes to wh07's group, after which wh07's could not resume one zone. Each also held that group's leases. And `GET /v1/quarantines` showed a token for one zone every prefix that had been resumed.

**Cause.** The token narrowed the request's prefix, but not its group, nor the reply.

**Fix.** The node refuses a resume for a group that can have none of its zones, so nothing is logged and no level is needed. A quarantine lists only the prefixes that overlap those asked about.

Likewise, `/metrics` gave a token for one zone the dead and overdue tasks of its whole site, or without sites of all groups. Those counts now need a token for all the zones in them (`SiteMetricsTest`).

**What stays.** Two supervisors whose zones share a group also share its 1,000 prefixes. A shorter prefix still fits.

**Tests.** `SiteTokensTest.aSitesSupervisorResumesThatZoneTooAndNoOtherSites`, and `NewEraTest.nobodyIsToldOfResumedZonesApartFromThoseItAskedAbout`.
