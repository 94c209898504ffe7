package copies

import (
	"pollen/internal/peer/store/fileio"
	"pollen/internal/peer/store/layout"
	"pollen/internal/peer/store/pieces"
	"pollen/internal/peer/store/takedown"
)

// addMatch adds found, which has taken-down contents, unless it is an own file that a pack has yet to release.
func (s *copySearch) addMatch(found Copy, isWritten bool) error {
	if !isWritten && s.listImportedPaths != nil {
		if paths, err := s.listImportedPaths(); err != nil || paths[found.absolutePath] {
			s.awaitsDeletion = true
			return err
		}
	}
	s.Copies = append(s.Copies, found)
	return nil
}

// listImportedPaths returns the final paths of the taken-down files from which a pack still reads pieces. A store or
// a purge first copies the shared and owed ones, which a deletion by the member would lose.
func listImportedPaths(l layout.Location) (map[string]bool, error) {
	takedowns, err := takedown.Load(l)
	if err != nil {
		return nil, err
	}
	versions, err := l.ListAllVersions()
	if err != nil {
		return nil, fileio.IgnoreNotExist(err)
	}
	paths := map[string]bool{}
	for _, candidate := range versions {
		stored, _, err := pieces.DecodeRecordFile(candidate) // A retired version owns no file.
		if fileio.IgnoreNotExist(err) != nil {
			return nil, err
		}
		if stored.Owned.Count() == 0 {
			continue
		}
		layouts, err := layout.ReadLayouts([]*layout.Version{candidate})
		if err != nil {
			return nil, err
		}
		for _, owner := range layouts {
			for index := range stored.Owned.All() {
				if takedowns.Contains(owner.Table.Files[index]) {
					paths[owner.GetFinalPath(index)] = true
				}
			}
		}
	}
	return paths, nil
}
