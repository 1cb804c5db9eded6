# One watch too many ended an etcd client's others (452)

- **Found by** a tester (a model), at a node with 32,768 subscriptions.
- **Cause.** A watch from the past needs a second cursor, which takes a place. The refusal ended the stream with `RESOURCE_EXHAUSTED`, after
  which etcd's client closes every watch of that stream.
- **Fix.** Such a watch waits for a place while the others go on. Any other refusal for lack of room ends a watch stream with
  `UNAVAILABLE`, from which the client resumes.
- **Test.** `at_the_limit_of_subscriptions_a_watch_from_the_past_waits_and_ends_no_other`.
