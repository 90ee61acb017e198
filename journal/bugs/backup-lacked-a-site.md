# A backup succeeded, and lacked a whole site

Topic: Backups, founding and recovery

Found by two models, one testing the operator's tools and one testing moves.

## How it showed

A site was added while most nodes were cut off. A backup that began at those nodes exited with 0, and `--check` called it intact.
It had no group of the new site, and the restored cluster served those zones empty.

## Cause

The command took the list of sites from the newest map among a majority of nine nodes, none of which need be in touch with the directory.
A frozen group said how often it had been split, but not to which sites it had given zones. The restore took a site that was missing for one that was still being added.

## Fix

The command reads each group's row of zones from the chunks that it checks anyway (`ZonesRow`), so this works with nodes of 0.3.0 too.
If a group has given zones to a site that the map lacks, the command asks the directory, behind a barrier:

| the directory says | the command |
|---|---|
| The site has groups | Begins again, with a map from that site's nodes |
| It is planned, or was called off | Lists it in the manifest's `sites_without_groups` |
| Nothing, or it does not know the site | Fails, and names the site |

Copying only the missing groups would be wrong: a group that was frozen before it gave zones up does not say which of them it kept, and the restore would hide those.

`backup --check` and `restore` read the same rows. In a backup of 0.3.0, a site that is missing looks exactly like one that was being added, so both refuse it until `--without-sites` names the site.

Reading the map again at the end was rejected, since the second map can be as old as the first.

## Cost

While a site is being added, or a group has yet to hear that it was called off, a backup needs the directory. A backup that meets a new site copies all groups twice.

## Test

`WholeBackupTest`.
