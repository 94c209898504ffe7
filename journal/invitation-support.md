# Finding, replacing and revoking invitations

## An invitation inside a mail

The parser ignores line breaks and punctuation, so a greeting after an invitation became part of it. The format has no
length field, and invitations that were already mailed must keep working.

- Ending at white space fails on wrapped lines.
- Chosen: decode everything after each prefix, and look for a position where the running CRC-32 equals the next four
  bytes. This is one pass. The longest match wins: with the first, about 20 positions inside the addresses times 120,000
  members over 2^32 would truncate somebody's invitation in one release of 1,800.

## Replacement

A label may now have several members. The roster's format is unchanged, and labels are normalized when they are read, so
stored lists need no migration. The current member is the unrevoked one. The highest number would be wrong, because a
recovery draws its range at random.

These orders were compared by reasoning, not built:

| Order of writes | After a crash in between |
|---|---|
| Revoke, then invite | The member looks deliberately revoked, so a repeat would have to readmit by default |
| Roster, then catalog; the next command completes the revocation | An unrelated command revokes an invitation whose replacement nobody has seen |
| Chosen: roster, then one catalog with both changes | The old invitation stays valid. A repeat also revokes the number that was never printed |

Bulk replacement can overflow the catalog. It is therefore signed once as a check before the roster is written.

With 120,000 members (real process, one run each, busy machine), one look-up took 0.3 s, one replacement 0.5 s, 5,000
replacements 0.6 s and revoking 5,000 addresses 0.4 s, so there is no stored index.
