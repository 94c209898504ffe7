# Acknowledgements of a fast download exceeded the upload limit

- **Found by** a model that tested the servers and wrote none of the code.
- **Symptom.** With `--upload-limit 200kbit/s` and an origin at 8 MB/s, a member sent 302% of its limit.
- **Cause.** Acknowledgements only delayed later writes, and a download from an origin needs none.
- **Fix.** The member reads from an origin no faster than 90% of the limit pays for. Waiting for the limit's whole debt was rejected: every swap would then delay live pieces.
- **Cost.** An origin can send a member at most 30 times its upload limit.
- **Test.** `TestUploadLimitCoversTheAcknowledgementsOfAnOrigin`
