# One partner can replace a member's address book (open)

- **Found by** a model that tested access and stated limits and wrote none of the code.
- **Symptom.** Invented contacts evict the known ones, so a member may find no new partner while every coordinator is down. It was not run on the real programs.
- **Cause.** The book keeps the newest 256 contacts, whoever named them. No fix was tried.
- **Expected failure.** `TestKnownIssueOnePartnerReplacesTheAddressBook`
