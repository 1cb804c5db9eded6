# Calls, files and probes that only etcd took (750 to 752, 960, 961)

A tester (a model) found 750 to 752 with real clients. The test of careless requests found 960.

| bug | how it showed | cause and fix | test |
|---|---|---|---|
| 750 | etcd's Go client 3.5.0 could make no call | Its `:authority` is `#initially=[ADDRESS]`, and the `h2` crate resets such a stream before we see it. We now rewrite the header in the incoming bytes, to one of the same length, so that both ends' tables stay in step. A fork of `h2` would have been a few lines, but one to keep for ever. | `TestDifferentialSloppyGRPC` |
| 751 | `import-etcd` refused files that `etcdctl` takes | rustls parses a client's own certificate, and refuses version 1. It also refuses an authority as a server's certificate. The import now sends the first unparsed, and takes a server's certificate that is in `--cacert` if its name and dates fit. | `TestImportWithOpenSSLsDefaults` |
| 752 | etcd's forms of `/readyz` and `/livez` got 400 or 404 | They were not served. | `without_a_majority_a_keep_alive_ends_and_only_the_probes_that_need_one_fail` |
| 960 | The gateway differed from etcd in 183 of about 2,000 careless reads | `prost-reflect` refuses base64 with line breaks and integers such as `"1.0"`. It takes fields given twice, `"+1"` and wrong padding. A parser with the rules of Go's `protojson` replaces it. | `TestDifferentialSloppyGateway` |
| 961 | A keep-alive without a majority got no answer | It waited as any write does, and Go's client has no deadline there. The stream now ends after 7 s at a node that is cut off. | The same as 752's |
