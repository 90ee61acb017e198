# A restored group fell to level 1, and a recovered one rose too soon

Topic: Backups, founding and recovery

Both were suspected by models reading the code, before any release had them, and then shown in tests.

**A restore** deleted a group's level together with its sessions. The group rose again at its first tick, but that tick's timer message came first, so a running job took a step by the rules of 0.3.0.
The restore now keeps the row (`RevivalLevelTest`).

**A recovered group** aligns its replicas' zones when it logs the directory's map. Any replica with a waiting request could raise the level before that, and so put [zones that differ](../decisions/level-2.md) under the digest, for which a replica is halted.
The digest now covers the zones only once the map has been logged in the present era. The group serves no request before then (`OwnedZonesTest`).

**Cost.** None.
