package main

import (
	"errors"

	"github.com/spf13/cobra"

	"pollen/internal/operator"
	"pollen/internal/platform/units"
	"pollen/internal/protocol/catalog"
)

// totalOptions are the flags that say from where the egress total counts.
type totalOptions struct {
	accountID          string
	spent, assistSpent units.Size
}

func (o *totalOptions) addFlags(command *cobra.Command) {
	command.Flags().StringVar(&o.accountID, "new-total", "", "count the egress total anew, in the `ACCOUNT` that a first origin without its count shows")
	command.Flags().Var(&o.spent, "spent", "count the egress total from now, plus the `SIZE` that has been spent of it")
	command.Flags().Var(&o.assistSpent, "assist-spent", "the `SIZE` of that which was assist (default: all of it)")
}

// applySettings signs pollen.toml, with what the flags state.
func (o *totalOptions) applySettings(command *cobra.Command, directory *operator.Directory) error {
	var accountID *string
	if command.Flags().Changed("new-total") {
		accountID = &o.accountID
	}
	hasSpent, hasAssistSpent := command.Flags().Changed("spent"), command.Flags().Changed("assist-spent")
	switch {
	case hasAssistSpent && (!hasSpent || o.assistSpent > o.spent):
		return errors.New("--assist-spent needs --spent with at least the same size")
	case hasAssistSpent:
		return directory.RestartTotal(accountID, &catalog.EgressStart{SpentBytes: int64(o.spent), AssistBytes: int64(o.assistSpent)})
	case hasSpent:
		return directory.RestartTotal(accountID, &catalog.EgressStart{SpentBytes: int64(o.spent), AssistBytes: int64(o.spent)})
	case accountID != nil:
		return directory.RestartTotal(accountID, nil)
	default:
		return directory.Apply()
	}
}
