package store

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
func (l location) listImportedPaths() (map[string]bool, error) {
	takedowns, err := l.loadTakedowns()
	if err != nil {
		return nil, err
	}
	versions, err := l.listAllVersions()
	if err != nil {
		return nil, ignoreNotExist(err)
	}
	paths := map[string]bool{}
	for _, candidate := range versions {
		stored, _, err := candidate.decodeRecordFile() // A retired version owns no file.
		if ignoreNotExist(err) != nil {
			return nil, err
		}
		if stored.owned.Count() == 0 {
			continue
		}
		layouts, err := readLayouts([]*version{candidate})
		if err != nil {
			return nil, err
		}
		for _, owner := range layouts {
			for index := range stored.owned.All() {
				if takedowns.contains(owner.table.Files[index]) {
					paths[owner.getFinalPath(index)] = true
				}
			}
		}
	}
	return paths, nil
}
