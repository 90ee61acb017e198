# A client went back to a promoted site's old side

Topic: The cluster

A model that tested the clients cut a site's server room off, promoted the site, and let the clients follow. It then gave the room its link to the floor back, and paused the host for 3 s. Both clients turned to the old nodes, and got `task_not_found` for tasks that the host had acknowledged. The Python client stayed there, so its next enqueue never reached the host.

The given addresses stay among a client's nodes, and an unfenced node refused only sessions and cursors of the new side. Reads, openings and enqueues without a session name no era.

The map now names each site's last promotion. The Java client sends nothing for that site to a node with an older map. HTTP clients repeat the header `Viewq-Promoted`, and such a node answers 503. [The decision](../decisions/clients-and-moved-sites.md) has the options and the costs.

The rows `returning` of `moves.csv` show it for both clients. `PromotedHeaderTest`, `KnownMapTest`, `test_standby_site.py` and `test_recipe.py` show what is still served.
