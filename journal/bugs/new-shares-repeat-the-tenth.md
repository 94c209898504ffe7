# New shares gave a member a second tenth

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** After the shares changed from 0.9 and 0.1 to 0.1 and 0.9, members got over 12% of the pack from assist.
- **Cause.** The origin that assisted a member followed the shares, and each had only its own count. The tenth without an upload was divided by the shares too.
- **Fix.** [Only one origin assists](../assist-owner.md), and [its successor gets its counts](new-first-origin-repeats-the-tenth.md). The other tenth is divided equally.
- **Tests.** `TestOriginTakesOverAssistOnlyWithTheFinalCounts`, `TestOnlyTheFirstOriginWithTheLargestShareAssists`, which replaces `TestOnlyOneOriginAssistsAnUnnamedMember`, and `TestMemberThatUploadsNothingGetsATenthFromRescue`
