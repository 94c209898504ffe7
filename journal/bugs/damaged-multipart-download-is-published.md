# A damaged download of a multipart object is published (open)

- **Found by** a model, while it fixed [the same fault of other objects](one-damaged-download-blocks-origin.md).
- **Symptom.** If a byte of such an object changes on its way to `publish`, the damaged file is signed. Origins on other machines then refuse the intact object. TLS detects damage in transit, so it takes plain HTTP or a faulty gateway.
- **Cause.** The entity tag of a multipart upload is no digest of the object.
- **Fix.** Not fixed. Downloading twice would double the transfer of nearly every film. Recomputing the tag needs the sizes of the parts, which was not tried. Deleting `state/sources` and publishing again repairs it.
- **Test.** `TestKnownIssueDamagedDownloadOfAMultipartObjectIsPublished`
- **Cost.** None.
