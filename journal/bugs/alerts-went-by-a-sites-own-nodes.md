# Alerts went by a site's own nodes, wherever it served

Topic: The dashboard and alerts

Found by a model that followed the manual into production, with a real Prometheus, and by one that tested the standbys.

## How it showed

- After a switch, the site's own Prometheus said that its zones stood still. With the site's nodes stopped, a central one missed that they really did.
- After a promotion, `ViewqQuarantined` named the host, whose zones worked.
- With a Prometheus for each site, `ViewqStandbyBehind` fired for good everywhere but at the host.
- A keeper that had begun no copy of a group counted none as missing.
- A promotion's old nodes raised `ViewqStandbyKeeperStopped`, whose advice is a larger disk. Two switches raised `ViewqViewsChurning`. `ViewqSiteUnreachable` cleared after a day.

## Cause

The rules had one label, `site`, for two things: whose groups they are, and where nodes stand. Standbys had parted the two.

## Fix

`viewq_site_place` says where each site's groups have seats, and `viewq_standby_keepers` where its copies are. Every rule asks whether that *place* is scraped, by the newest map that any node has. `viewq_quarantined` has the site of its groups. Missing groups are counted from the map, and old data is not called stopped.

Places come from the seats and not from the site's `place()`, so a site in mid-switch is judged only where both ends are scraped, and a removed site's groups are judged at all. A node of 0.5.0 gives no place, and its sites are then taken to be at home.

`monitoring/alerts.test.yml` has five cases, which fail with the old rules. `PromoteTest` and `StandbyTest` read the metrics of real nodes. No test has a keeper that lacks a whole group, since the move that led there is now refused.

`StandbyTest` let another site's token see one series with that site's name, and now lets it see two. Both tell only the placement, which that token sees anyway.
