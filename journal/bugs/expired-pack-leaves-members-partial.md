# After a whole pack had expired, no member was complete again

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** Members stay partial until the pack is published without its taken-down files, and `publish` refused the empty directory.
- **Cause.** The scan refused every source without files.
- **Fix.** A version may be empty if every file of the previous one is taken down. Any other empty source is still refused, because it is more likely an unmounted drive.
- **Test.** `TestWhollyTakenDownPackCanBePublishedEmpty`
- **Cost.** None.
