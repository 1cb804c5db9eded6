# 2703: The proxy could not be installed as written

**Fixed** in the manual, at no cost and with no test. **Found by** an independent tester (a model).

The follower's steps gave the proxy a certificate for its site's name, while its shipped configuration listens on loopback. So every client refused it. The manual now names the hosts.
