# A damaged download of a multipart object was published

- **Found by** a model, while it fixed [the same fault of other objects](one-damaged-download-blocks-origin.md).
- **Symptom.** If a byte of such an object changed on its way to `publish`, the damaged file was signed. Origins on other machines then refused the intact object. TLS detects damage in transit, so it took plain HTTP or a faulty gateway.
- **Cause.** The command accepted a download unless its entity tag contradicted it, and only a plain MD5 could. So a tag of any other form, or none, let everything pass.
- **Fix.** The rule is reversed: a download needs evidence. It must reproduce the tag, or equal an earlier download. A multipart tag is the MD5 of the parts' MD5s, and the header of a `GetObject` with `partNumber=1` gives the size of the parts. A wrong size only fails the comparison, and so costs the second download.
- **Not chosen.** `HeadObject` is documented for this and passed against the mock, but SeaweedFS 4.18 answers it with the size of the whole object. Always downloading twice doubles the transfer of nearly every film. Trying the usual part sizes needs no request, but hashes a film once for each. Asking for every part's size takes up to 10,000 requests, for uploaders that few use.
- **Test.** `TestDamagedDownloadIsPublishedUnderNoEntityTag` replaces the expected failure, with eight kinds of tag. `TestMultipartUploadReproducesItsEntityTag` runs against SeaweedFS.
- **Cost.** One request and one more local read for each multipart object. One with unequal parts or an opaque tag is downloaded twice by the command. Origins compare with the signed digest, as before.
