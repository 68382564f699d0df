# Encrypted HLS named no key, or the wrong cipher

**Found by:** A model, as tester, with made-up CPIX files.

**How it showed.** A file with `URIExtXKey` gave a playlist with no `EXT-X-KEY`. A file whose tag said `SAMPLE-AES-CTR`, and whose key named no scheme, was encrypted in `cbcs`.

**Cause.** Only `HLSSignalingData` was read, and its `METHOD` was passed on unread.

**Fix.** The tag is made from `URIExtXKey`. A `METHOD` names the scheme as a key or `--scheme` does, and all must agree. A film with no tag at all is refused by HLS with the reason, and still plays by DASH.
No vendor's player was tried. A film that 4.0.0 stored with the wrong cipher needs `titles protect --cpix` again.

**Test.** `test_hls_names_the_right_key_and_cipher_or_is_refused`.
