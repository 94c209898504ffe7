# A valid invitation was ignored after the shop's key was revoked

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** The member entered the new text for its number, which the page accepted, and stayed "revoked". The preview also accepted the revoked text.
- **Cause.** An invitation of the same number and operator counted as the one in use, whoever had issued it.
- **Fix.** The device's key is certified again by the entered invitation, unless the saved catalog revokes its issuer. Always adopting it would let an old command line stop a member that works.
- **Test.** `TestValidInvitationReplacesOneOfARevokedShopKey`
