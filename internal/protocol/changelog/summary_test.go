package changelog

import (
	"crypto/ed25519"
	"testing"
)

func TestSummariesWithALargeOverheadStillReplaceEachOther(t *testing.T) {
	const overheadSize, summaryCount = 100_000, 8
	keys := newKeys(t)
	publicKey, privateKey, _ := ed25519.GenerateKey(nil) // It never fails.
	delegate := NewDelegateKeys(keys.operatorKey, privateKey, keys.personal)
	chain := signText(t, keys, nil, "0", func(draft *Draft) { draft.SetDelegates([]ed25519.PublicKey{publicKey}) })
	for range summaryCount * summaryChangeCount {
		chain = signText(t, delegate, chain, "", func(draft *Draft) { draft.Payload.Private = nil })
		draft, _, err := chain.NewSummary(delegate, overheadSize)
		if draft != nil {
			draft.Payload.Public = make([]byte, overheadSize)
			chain, err = draft.Sign(delegate)
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	if chain.changesSize > summaryCount/2*overheadSize {
		t.Errorf("the chain has %d bytes in %d entries, expected fewer than half of the %d summaries", chain.changesSize, len(chain.entries), summaryCount)
	}
}
