package changelog

import (
	"crypto/ed25519"
	"fmt"
	"runtime"
	"slices"
	"sync"

	"github.com/fxamacker/cbor/v2"

	"pollen/internal/platform/parallel"
	"pollen/internal/platform/wait"
)

const (
	// MaxBranchCount limits the branches of a Copy. It drops the lowest.
	MaxBranchCount = 8
	// MaxDeltaSize limits the result of EncodeDelta, in bytes.
	MaxDeltaSize = MaxSnapshotSize + MaxChangesSize + MaxEntrySize
)

// Copy is a node's verified copy of the log. It has one chain, except after a fork: it then keeps
// each losing branch until a merge includes it. It is safe for concurrent use.
type Copy struct {
	operatorKey ed25519.PublicKey

	mutex    sync.Mutex
	branches []*Chain // the highest first; replaced, never modified
	changed  wait.Broadcast
}

// NewCopy returns an empty copy that trusts operatorKey.
func NewCopy(operatorKey ed25519.PublicKey) *Copy { return &Copy{operatorKey: operatorKey} }

// ListBranches returns the chains of which none includes another, the highest first. The caller must not modify the result.
func (c *Copy) ListBranches() []*Chain {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.branches
}

// ListHeads returns the last entry of each of ListBranches.
func (c *Copy) ListHeads() (heads []Stamp) {
	for _, branch := range c.ListBranches() {
		heads = append(heads, branch.Head().Stamp())
	}
	return heads
}

// Highest returns the chain that is in force, or nil.
func (c *Copy) Highest() *Chain {
	if branches := c.ListBranches(); len(branches) > 0 {
		return branches[0]
	}
	return nil
}

// Changed returns a channel that is closed when ListBranches changes.
func (c *Copy) Changed() <-chan struct{} { return c.changed.Changed() }

// IncludesEntry reports whether any branch does.
func (c *Copy) IncludesEntry(stamp Stamp) bool {
	return slices.ContainsFunc(c.ListBranches(), func(branch *Chain) bool { return branch.IncludesEntry(stamp) })
}

// Add keeps chain, which may be nil, unless a branch includes it. chain must be of the copy's operator.
func (c *Copy) Add(chain *Chain) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if chain == nil || slices.ContainsFunc(c.branches, func(branch *Chain) bool { return branch.Includes(chain) }) {
		return
	}
	branches := append(slices.DeleteFunc(slices.Clone(c.branches), chain.Includes), chain)
	slices.SortFunc(branches, func(left, right *Chain) int { return right.Compare(left) })
	c.branches = branches[:min(len(branches), MaxBranchCount)]
	c.changed.Notify()
}

// delta is a chain, or without Snapshot the changes that continue an entry which the receiver has.
type delta struct {
	Snapshot []byte   `cbor:"1,keyasint,omitempty"`
	Entries  [][]byte `cbor:"2,keyasint"`
}

func listEncodings(entries []*entry) (encodings [][]byte) {
	for _, listed := range entries {
		encodings = append(encodings, listed.encoded)
	}
	return encodings
}

// EncodeDelta returns what a Copy with heads needs to get c, which it must lack.
func (c *Chain) EncodeDelta(heads []Stamp) ([]byte, error) {
	sharedCount := 0
	for _, head := range heads {
		sharedCount = max(sharedCount, c.findEntry(head.ID)+1, c.findSummary(head.ID))
	}
	encoded := delta{Entries: listEncodings(c.entries[sharedCount:])}
	if sharedCount == 0 {
		encoded.Snapshot = c.snapshot.encoded
	}
	return cbor.Marshal(encoded)
}

// AcceptDelta verifies a result of EncodeDelta and adds its chain.
func (c *Copy) AcceptDelta(encoded []byte) error {
	var received delta
	if err := cbor.Unmarshal(encoded, &received); err != nil {
		return fmt.Errorf("%w: decode a delta: %w", ErrInvalid, err)
	}
	return c.acceptEntries(received.Entries, func(*entry) ([]byte, error) { return received.Snapshot, nil })
}

// acceptEntries calls readSnapshot if the first entry is a snapshot, unless c already has the last.
func (c *Copy) acceptEntries(encodings [][]byte, readSnapshot func(owner *entry) ([]byte, error)) error {
	if len(encodings) == 0 {
		return fmt.Errorf("%w: a chain has no entry", ErrInvalid)
	}
	if head, err := decodeEntry(c.operatorKey, encodings[len(encodings)-1]); err != nil || c.IncludesEntry(head.Header.Stamp()) {
		return err
	}
	entries := make([]*entry, len(encodings))
	err := parallel.Run(runtime.GOMAXPROCS(0), len(entries), func(_, index int) (err error) {
		entries[index], err = decodeEntry(c.operatorKey, encodings[index])
		return err
	})
	if err != nil {
		return err
	}
	var chain *Chain
	if first := entries[0]; first.Snapshot == nil {
		chain, err = c.findParent(first)
	} else if encodedSnapshot, readErr := readSnapshot(first); readErr != nil {
		return readErr
	} else {
		chain, err = newChain(c.operatorKey, first, encodedSnapshot)
		entries = entries[1:]
	}
	if err == nil {
		chain, err = chain.extend(entries...)
	}
	if err == nil {
		c.Add(chain)
	}
	return err
}

// findParent returns the chain that change continues. It need not be a whole branch, which may have grown since its head was stated.
func (c *Copy) findParent(change *entry) (*Chain, error) {
	parentHash := change.Previous
	if change.Summary != nil {
		parentHash = change.Summary.Base
	}
	for _, branch := range c.ListBranches() {
		if index := slices.IndexFunc(branch.entries, func(held *entry) bool { return held.hash == parentHash }); index >= 0 {
			start := Chain{operatorKey: c.operatorKey, snapshot: branch.snapshot, entries: branch.entries[:1]}
			return start.extend(branch.entries[1 : index+1]...)
		}
	}
	return nil, fmt.Errorf("%w: entry %v continues no entry of this copy", ErrInvalid, change.Header.Position)
}
