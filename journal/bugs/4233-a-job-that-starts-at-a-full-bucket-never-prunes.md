# 4233: A job that starts at a full bucket exits before it prunes

**Open.** It is what remains of 2810. **Found by** an independent tester (a model), who tried to break that fix. It was found too late for an expected failure.

With a stand-in that answers 507, a job with a lower `--keep` exited at its first piece in five starts of six. Only a folder's errors count as "full". An untried cure is to prune once before giving up on the first piece.
