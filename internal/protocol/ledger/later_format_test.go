package ledger

import (
	"errors"
	"strings"
	"testing"
)

func TestLaterFormatIsNotCalledDamaged(t *testing.T) {
	if _, err := splitCopies([]byte("pollen ledger 12\nlater layout"), fileMagic); err == nil || errors.Is(err, ErrCorrupt) || !strings.Contains(err.Error(), "format is 12") {
		t.Errorf("actual error %v, expected one that names format 12 and no damage", err)
	}
}
