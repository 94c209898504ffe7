# Google Cloud Storage refused every signature

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** A mock that appends to `Accept-Encoding` before it verifies, as reports say that Google's front end does, answered `SignatureDoesNotMatch`.
- **Cause.** The SDK sets and signs that header.
- **Fix.** That middleware is removed. The transport already asks for no compression. Nothing ran against Google.
- **Test.** `TestAcceptEncodingIsNotSigned`
- **Cost.** None.
