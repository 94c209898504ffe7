# A friend's list makes an import count as downloaded

A model that tested a member's files and wrote none of the code found it. A withdrawal hid a film that was copied together with `.pollen`. The list now names its member, and another member keeps those files.

See [the shared cause](file-provenance.md). Test: `TestListOfAnotherMemberMakesNoFileDownloaded`.
