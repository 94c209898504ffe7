# An old link between coordinators marked the new link's members offline

- **Found by** a model that tested the dashboard's fixes and wrote none of the code.
- **Cause.** Its end dropped the source although a newer link had sent the rows.
- **Fix.** Only the current link does.
- **Test.** `TestReplacedLinkMarksNobodyOffline`
