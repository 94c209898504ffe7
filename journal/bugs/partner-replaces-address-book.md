# One partner could replace a member's address book

- **Found by** a model that tested access and stated limits and wrote none of the code.
- **Symptom.** Invented contacts evicted the known ones or replaced their routes, so a member might find no new partner while every coordinator is down. It was not run on the real programs.
- **Cause.** The book kept the newest 256 contacts, whoever named them.
- **Fix.** One partner adds at most 32 entries, and then evicts its own. It replaces a route that a coordinator or the member itself has stated only after that route has failed.
- **Cost.** In an outage, reaching a member that has moved takes one failed attempt more, of up to 5 s. Eight modified partners together can still fill the book.
- **Tests.** `TestOnePartnerCannotReplaceTheAddressBook`, `TestPartnerCorrectsARouteThatHasFailed`
