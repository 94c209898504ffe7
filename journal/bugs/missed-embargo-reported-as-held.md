# A missed embargo was reported as held while its film was public

- **Found by** a model that tested recovery and wrote none of the code.
- **Symptom.** A recovery missed an embargo, and `publish` sent its film in the clear. The `recover` that merged the embargo said nothing, and `release` said only "held".
- **Cause.** Neither compared an embargo with the versions that were published without it.
- **Fix.** Both name the readable files that have its contents in a stored version, or its pattern in the current one. A lost pack record is not compared.
- **Cost.** A file that another pack shares on purpose, such as a logo, is listed too.
- **Test.** `TestRecoveryNamesTheClearFilesOfAMissedEmbargo`
