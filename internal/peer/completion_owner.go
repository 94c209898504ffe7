package peer

import (
	"cmp"
	"path/filepath"

	"pollen/internal/platform/disk"
	"pollen/internal/protocol/identity"
)

// assignMember must precede any other use of l. It discards a copy of another member's log. In the original, which
// a replacement continues, each time keeps the member that recorded it, so that the dashboard can decide whether it counts.
func (l *completionLog) assignMember(member identity.MemberID) {
	file := *l.contents.Load()
	formerMember, isOriginal := file.Member, true
	if formerMember == 0 {
		formerMember = cmp.Or(findInactiveMember(l.host.FS(), filepath.Dir(l.path)), member)
	}
	if file.FileID != "" {
		isOriginal, _ = disk.HasFileID(l.path, file.FileID) // After an error it cannot be told from a copy.
	}
	l.isUnsaved = l.isUnsaved || len(file.Times) > 0 && (file.Member != member || !isOriginal)
	if formerMember != member && !isOriginal {
		file.Times, file.Deadlines = nil, nil
	}
	formerMembers := map[uint64]identity.MemberID{}
	for content := range file.Times {
		if recorder := cmp.Or(file.FormerMembers[content], formerMember); recorder != member {
			formerMembers[content] = recorder
		}
	}
	file.Member, file.FormerMembers = member, formerMembers
	l.contents.Store(&file)
}
