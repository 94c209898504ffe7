# One command as root locked out the directory's owner

- **Found by** a model that tested the operator's commands and wrote none of the code.
- **Symptom.** After `sudo pollen publish --embargo`, the owner's server served nothing and the owner's commands failed.
- **Cause.** Replaced files belonged to root, with mode 0600. The server reported the unreadable keys as missing.
- **Fix.** A command that signs refuses a user whose new files would not belong to the owner of `private`. It tries with a temporary file, because exFAT and some network mounts give every file one owner. The server names a permission error.
- **Cost.** Root must use `sudo -u`.
- **Test.** `TestOnlyTheOwnerOpensForSigning`
