# 2812: A common name in an old encoding matches no rule

**Open.** **Found by** an independent tester (a model), on real processes of release 0.4.0.

**How it shows.** A rule for `cn:NAME` does not match a certificate whose common name is a `BMPString` or a `T61String`, so its holder is refused.

**Cause.** `identities` in `certificates/description.rs` leaves out a name that the parser's `as_str` does not decode.

**Workaround.** Match a DNS name or a SPIFFE ID, or issue the name as a `UTF8String`.

**Expected to fail:** `a_common_name_is_an_identity_in_any_encoding`.
