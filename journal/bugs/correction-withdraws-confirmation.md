# A correction withdraws a takedown's confirmation for a minute

In runs of 23 real members under faults, every member withdrew its confirmation at each correction, most for under 10 s. Those that were killed or rolled back just then did so for 65 to 72 s.

Both are true answers. A member trades the pieces of a new version before it has that version's file table, and the version may still list the film. It confirms again once the table shows which
pieces to delete. If a further correction replaces that version while a request for it is unanswered, its pieces stay for up to a minute, because the partner may yet agree the swap.
One member restarted at 134 s, was complete at 143 s and confirmed at 194 s.

Every member that waited so long was a viewer, so I first suspected that live partners counted as partners of the pack. They do not.

The dashboard could keep a confirmation once given, but a rollback restores the film. So it shows the latest report, and the manual states the wait.
