package peer

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"pollen/internal/migrations/ledgerfile"
	"pollen/internal/peer/discovery"
	"pollen/internal/peer/store/ownership"
	"pollen/internal/peer/swap"
	"pollen/internal/platform/disk"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/ledger"
)

// switchMembership lets another invitation of the same operator, which may be nil, take
// over the download in stateDirectory. The previous member's identity and ledger are kept
// under numbered names, and return with that member's invitation.
//
// A ledger leaves before its identity and returns after it, so after a crash it never
// belongs to another member.
func switchMembership(fileSystem disk.FS, stateDirectory string, invitation *identity.Invitation) error {
	identityPath, ledgerPath := filepath.Join(stateDirectory, identityFileName), filepath.Join(stateDirectory, ledgerFileName)
	device, err := identity.Load(fileSystem, identityPath)
	var renames []rename
	switch {
	case err != nil && (invitation == nil || !errors.Is(err, fs.ErrNotExist)):
		return err
	case err != nil: // No member is active.
	case invitation == nil || device.MatchesInvitation(invitation):
		return applyRenames(fileSystem, rename{getInactivePath(ledgerPath, device.Member()), ledgerPath})
	case !device.OperatorKey().Equal(invitation.OperatorKey):
		return fmt.Errorf("%s belongs to an invitation from another operator; use that one, or another directory", stateDirectory)
	default:
		for _, path := range []string{ledgerPath, identityPath} {
			renames = append(renames, rename{path, getInactivePath(path, device.Member())})
		}
	}
	for _, path := range []string{identityPath, ledgerPath} {
		renames = append(renames, rename{getInactivePath(path, invitation.Member), path})
	}
	return applyRenames(fileSystem, renames...)
}

// savePredecessors only logs an error, because the next registration repeats the call.
func (p *Peer) savePredecessors(members []identity.MemberID) {
	if err := ownership.AddPredecessors(p.config.Host.FS(), p.config.StateDirectory, members); err != nil {
		p.config.Logger.Warn("the downloads of a replaced invitation count as the member's own files", "error", err)
	}
}

// sumFormerDonations returns the extra bytes that the inactive ledgers in stateDirectory have given, by pack.
// It fails if one of them may lack a donation.
func sumFormerDonations(fileSystem disk.FS, stateDirectory string) (map[swap.PackKey]int64, error) {
	names, err := fileSystem.ListDirectory(stateDirectory)
	if err != nil {
		return nil, err
	}
	donatedBytes := map[swap.PackKey]int64{}
	for _, name := range names {
		var member identity.MemberID
		if _, err := fmt.Sscanf(name, ledgerFileName+"-%d", &member); err != nil || name != getInactivePath(ledgerFileName, member) {
			continue
		}
		path := filepath.Join(stateDirectory, name)
		if err := ledgerfile.Convert(fileSystem, path); err != nil {
			return nil, err
		}
		former, err := ledger.Read(fileSystem, path)
		if err != nil {
			return nil, err
		}
		if former.LossCount() > 0 {
			return nil, fmt.Errorf("%s has recorded a loss", path)
		}
		for _, partner := range former.Members() {
			account, _ := swap.DecodeAccount(former.Get(partner)) // The versions that it refuses have no donations.
			donatedBytes[account.DonationPack()] += account.DonatedBytes()
		}
	}
	return donatedBytes, nil
}

func getInactivePath(path string, member identity.MemberID) string {
	return fmt.Sprintf("%s-%d", path, member)
}

type rename struct{ oldPath, newPath string }

// applyRenames makes each rename durable before the next, and skips the absent files.
func applyRenames(fileSystem disk.FS, renames ...rename) error {
	for _, step := range renames {
		err := fileSystem.Rename(step.oldPath, step.newPath)
		if err == nil {
			err = fileSystem.SyncDirectory(filepath.Dir(step.newPath))
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("change the invitation: %w", err)
		}
	}
	return nil
}

// renewIdentity adopts an invitation that was issued again for the same member, with other addresses or by
// another key. It ignores one whose key the saved catalog revokes, such as the former text in a command line.
func (p *Peer) renewIdentity() error {
	fileSystem, stateDirectory := p.config.Host.FS(), p.config.StateDirectory
	if p.config.Invitation == nil {
		return nil
	}
	renewed, err := p.identity.Renew(p.config.Invitation)
	if err != nil {
		return fmt.Errorf("use the invitation: %w", err)
	}
	if renewed.Issuer() == p.identity.Issuer() && slices.Equal(renewed.Coordinators(), p.identity.Coordinators()) {
		return nil
	}
	if saved, err := discovery.ReadSavedCatalog(fileSystem, stateDirectory, renewed.OperatorKey()); err != nil || saved.IsKeyRevoked(renewed.Issuer()) {
		return err
	}
	p.identity = renewed
	if err := renewed.Save(fileSystem, filepath.Join(stateDirectory, identityFileName)); err != nil { // A full disk must not delay a takedown.
		p.config.Logger.Warn("the new invitation applies only until the next start", "error", err)
	}
	return nil
}
