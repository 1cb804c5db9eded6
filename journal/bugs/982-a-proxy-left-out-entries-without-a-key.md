# 982: A subscription through a proxy silently left out entries

**Found by** a tester (a model), in [the independent check](../independent-check-data-path.md), on the first long run with proxies.

**How it showed.** Two subscriptions to the whole log had gaps, among about 14,000 checked responses. One asked for previous
values, and the other began at a revision. Each missing entry had no key. No error was reported.

**Cause.** A subscriber that is behind gets a subscription of its own at the proxy's source. The Rust library offered
`with_previous` and `from_revision` only on a watch, so the proxy turned the subscriber's prefix into a watch of those keys. But
a watch has neither the entries without a key nor, in a wide range, the rights. Our libraries never make such a request, so
only a plain gRPC or HTTP client could meet it. The proxy's tests used the library.

**Fix.** The library takes both options on any subscription, and the proxy passes on the kind of request that it was given.

**Test.** `a_subscription_to_the_whole_log_has_the_rights_and_the_entries_without_a_key_whatever_its_options`.
