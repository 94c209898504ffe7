# An own copy of a taken-down film was deleted later

A model that tested the fixes of a member's files and wrote none of them found it. Only the version that had deleted the film recorded that, and it expired. Each later version now records it too. Test: `TestOwnCopyOutlastsTheVersionThatDeletedTheFile`.
