# Members waited forever for an encrypted film that was taken down

- **Found by** a model that tested takedowns and wrote none of the code.
- **Symptom.** A film that was taken down in the clear was published under embargo. Every member then waited for the origin, and lacked the next pack.
- **Cause.** The origin withheld pieces by the plain digest, which members without the key do not know.
- **Fix.** `publish` refuses taken-down contents in a form that the takedown lacks, and the origin matches only the public digest.
- **Test.** `TestEmbargoRefusesContentsThatAreTakenDownInTheClear`, `TestOnlyThePublicDigestWithdrawsAnEncryptedFile`
