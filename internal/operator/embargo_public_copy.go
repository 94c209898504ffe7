package operator

import (
	"fmt"
	"path"

	"pollen/internal/protocol/manifest"
)

// publicCopy is a file that a stored version of another pack has in the clear, or under a released key.
type publicCopy struct {
	packName, path string
	// isClearForAudience means that it is unencrypted in the current version of a pack that every member of the published pack gets.
	isClearForAudience bool
}

func (c publicCopy) formatPath() string { return path.Join(c.packName, c.path) }

// addPublicCopies takes the tables of the other packs, oldest first. coversAudience means that every member of the published pack gets table.
func (p *embargoPlan) addPublicCopies(packName string, table *manifest.Table, coversAudience bool) {
	for _, file := range table.Files {
		isReadable := file.Encryption == nil || p.embargoes.findEmbargo(func(e *plannedEmbargo) bool { return e.isReleased && e.encrypts(file) }) != nil
		if isReadable && file.Size > 0 && !p.publicCopies[file.Digest].isClearForAudience {
			p.publicCopies[file.Digest] = publicCopy{packName, file.Path, coversAudience && file.Encryption == nil}
		}
	}
}

// listPublicCopies returns the new files under an embargo in force that have one of publicCopies.
func (p *embargoPlan) listPublicCopies() (problems []manifest.PathProblem) {
	for _, file := range p.files {
		own := p.newFiles[file]
		if public, exists := p.publicCopies[file.Digest]; exists && own != nil && !own.hasEnded {
			problems = append(problems, manifest.PathProblem{Path: file.Path, Reason: fmt.Sprintf("has the contents of %q", public.formatPath())})
		}
	}
	return problems
}

// checkPublicCopies refuses a new embargo of a film that all of its audience get in the clear, unless it hides another file too.
func (p *embargoPlan) checkPublicCopies() error {
	for _, planned := range p.embargoes {
		if !planned.isNew {
			continue
		}
		if film := p.findPublicFilm(planned); film.Path != "" {
			return fmt.Errorf("%q %w as %q; check that it is the right file, and withdraw that copy first or omit the pattern %q",
				film.Path, ErrAlreadyPublic, p.publicCopies[film.Digest].formatPath(), planned.pattern)
		}
	}
	return nil
}

// findPublicFilm returns a film of planned with isClearForAudience. It returns the zero File if planned hides more than subtitles.
func (p *embargoPlan) findPublicFilm(planned *plannedEmbargo) (film manifest.File) {
	for _, file := range p.files {
		switch {
		case p.newFiles[file] != planned || file.Size == 0 || isSubtitleFile(file):
		case !p.publicCopies[file.Digest].isClearForAudience:
			return manifest.File{}
		case file.Size > film.Size && (planned.pattern != "*" || hasFilmExtension(file)): // A pack under "*" may begin with only a shared logo.
			film = file
		}
	}
	return film
}
