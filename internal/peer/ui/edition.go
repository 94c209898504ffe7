package ui

import (
	"context"
	"fmt"
	"strings"

	"pollen/internal/peer"
	"pollen/internal/platform/units"
	"pollen/internal/protocol/edition"
)

type editionRequest struct {
	Choice edition.Choice `json:"choice"`
}

func (a *api) setEditionChoice(_ context.Context, request editionRequest) (any, error) {
	_, member, _ := a.member.getState()
	if member == nil {
		return nil, errNotRunning
	}
	return nil, member.SetEditionChoice(request.Choice)
}

// sumFetchedEditions counts those of editions that go before their full packs, unless none of them lacks anything.
func sumFetchedEditions(editions []peer.EditionStatus) (heldBytes, totalBytes int64) {
	for _, entry := range editions {
		if entry.State == peer.EditionDownloading && entry.MissingBytes > 0 {
			heldBytes, totalBytes = heldBytes+entry.TotalBytes-entry.MissingBytes, totalBytes+entry.TotalBytes
		}
	}
	return heldBytes, totalBytes
}

// describeEditions returns a sentence about each of editions.
func describeEditions(editions []peer.EditionStatus) string {
	var sentences []string
	for _, entry := range editions {
		subject := "smaller edition"
		if entry.FullName != "" {
			subject += " of " + entry.FullName
		}
		sentences = append(sentences, describeEdition(entry, subject))
	}
	return strings.Join(sentences, " ")
}

func describeEdition(entry peer.EditionStatus, subject string) string {
	switch {
	case entry.Cause != "":
		return fmt.Sprintf("The %s is paused: %s.", subject, entry.Cause)
	case entry.State == peer.EditionHeld && entry.IsSuspended:
		return fmt.Sprintf("You have the %s of an earlier version. Since the organizer's correction, its films are listed apart, and stay until the organizer has updated it.", subject)
	case entry.State == peer.EditionHeld:
		return fmt.Sprintf("You have the %s. The full films replace it one by one.", subject)
	case entry.State == peer.EditionOffered && entry.Choice == edition.ChoiceAlways:
		return fmt.Sprintf("Pollen gets the %s first, %s, once the download continues.", subject, units.FormatSize(entry.TotalBytes))
	case entry.State == peer.EditionOffered:
		return fmt.Sprintf("The organizer also offers a %s, %s, with the same films at a lower quality.", subject, units.FormatSize(entry.TotalBytes))
	}
	reason := "The full films would probably be late, so "
	if entry.Choice == edition.ChoiceAlways {
		reason = ""
	}
	return fmt.Sprintf("%sPollen gets the %s first: %s to go.", reason, subject, units.FormatSize(entry.MissingBytes))
}
