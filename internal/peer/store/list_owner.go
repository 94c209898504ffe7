package store

import (
	"fmt"
	"path/filepath"

	"pollen/internal/protocol/identity"
)

// An output directory can have the file lists of another operator's download, or copies of another member's.

func (l location) getIdentityPath() string { return filepath.Join(l.stateDirectory, identity.FileName) }

// readOperatorSuffix returns the part of a list's name that identifies the operator, or "" without an identity.
// Its error is that of filterTransientError.
func (l location) readOperatorSuffix() (string, error) {
	key, err := identity.ReadOperatorKey(l, l.getIdentityPath())
	if err != nil {
		return "", filterTransientError(err)
	}
	return fmt.Sprintf(".%.8x", []byte(key)), nil
}

// isForeignMember reports whether listed is neither the stored identity's number nor that of a
// replaced invitation. member applies if no identity is stored. 0 means unknown.
func (l location) isForeignMember(listed, member identity.MemberID) bool {
	if listed == 0 {
		return false
	}
	if device, err := identity.Load(l, l.getIdentityPath()); err == nil {
		member = device.Member()
	}
	_, statErr := l.Lstat(fmt.Sprintf("%s-%d", l.getIdentityPath(), listed))
	return member != 0 && listed != member && statErr != nil
}

// disownForeignList makes kept files of those that another member has listed, as in a copy of its directory.
// member is that of isForeignMember.
func (l location) disownForeignList(member identity.MemberID) error {
	list := l.readFileList(downloadedListPrefix)
	if !l.isForeignMember(list.Member, member) {
		return nil
	}
	if err := l.addKeptFiles(list.Files...); err != nil {
		return err
	}
	return l.removeFiles(l.getReservedPath("."), []string{l.getDownloadedListPath()})
}
