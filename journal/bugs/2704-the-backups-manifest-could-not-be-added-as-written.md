# 2704: The backup's manifest could not be added as it said

**Fixed** in its first line, at no cost and with no test. **Found by** an independent tester (a model).

Kustomize loads no file from outside its folder. The manifest now says to copy it there, which the tester had found to work.
