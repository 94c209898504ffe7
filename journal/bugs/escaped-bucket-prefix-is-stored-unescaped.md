# No origin could copy a correctly escaped prefix

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** With `100%25%20Docs` an origin stayed not ready, and with `Day%20%232` the command failed. A prefix that ends in a space named another prefix.
- **Cause.** The normalized URL omitted the escapes, and was stored and parsed again.
- **Fix.** It escapes what the parser would not read literally. A stored URL that does not parse is read literally: 0.5.0 failed before signing for every other one. The copy's directory is still named by the hash of the unescaped text, so no origin downloads again.
- **Test.** `TestNormalizedURLNamesTheSamePrefix`, `TestOriginCopiesAPrefixWithEscapes`
- **Cost.** None.
