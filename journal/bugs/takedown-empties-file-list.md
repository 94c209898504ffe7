# One takedown emptied every member's file list

- **Found by** a model that tested the member's page and wrote none of the code.
- **Symptom.** The rows from the taken-down one on froze, and after a reload the list was empty, without a message.
- **Cause.** A row without actions had `null` for them, the script threw, and the page hid every error of a refresh.
- **Fix.** The list is empty instead. The page ignores only a failed request, and shows any other error.
- **Test.** `TestPageListsTheFilesAfterATakedown`
- **Cost.** None is known; none was measured.
