package operator

import (
	"context"

	"pollen/internal/operator/state"
	"pollen/internal/platform/host"
	"pollen/internal/protocol/changelog"
	"pollen/internal/protocol/embargo"
	"pollen/internal/protocol/identity"
)

// The tests are in the package operator_test, because they run the commands of the packages that import this one.
const (
	AuthorityFileName  = authorityFileName
	CheckpointFileName = checkpointFileName
	KeyDirectoryName   = keyDirectoryName
	LogDirectoryName   = logDirectoryName
	NamesKeyFileName   = namesKeyFileName
	UnconfirmedAccount = unconfirmedAccount
	WatchInterval      = watchInterval
)

var (
	ListServerRoles = listServerRoles
	OpenWithStorage = openWithStorage
)

func NewDirectoryWithState(current *state.State) *Directory {
	directory := newDirectory("", nil, nil)
	directory.highest.Store(&state.View{State: *current})
	return directory
}

func (s *ShopLog) Directory() *Directory { return s.directory }

func NewShopKey(issuer *identity.Issuer, personal embargo.Key) *ShopKey {
	return &ShopKey{Issuer: issuer, personal: personal}
}

func (d *Directory) ConfigText() []byte         { return d.configText }
func (d *Directory) LogKeys() *changelog.Keys   { return d.keys }
func (d *Directory) Machine() *host.Host        { return &d.machine }
func (d *Directory) OwnChain() *changelog.Chain { return d.own.Load().Chain }
func (d *Directory) Storage() changelog.Storage { return d.storage }
func (d *Directory) MarkNewest()                { d.markNewest() }

func (d *Directory) GetEpochMarker(chain *changelog.Chain) marker { return d.getEpochMarker(chain) }
func (d *Directory) GetRangeMarker(current *state.State) marker   { return d.getRangeMarker(current) }
func (d *Directory) WriteCheckpoint(entry changelog.Stamp) error  { return d.writeCheckpoint(entry) }

func (d *Directory) RemoveLocalLog(ctx context.Context, target changelog.Storage) error {
	return d.removeLocalLog(ctx, target)
}

func (m marker) Claim() bool { return m.claim() }
func (m marker) Create()     { m.create() }

func OpenWithStorageForRecovery(path string, storage changelog.Storage) (*Directory, error) {
	return openWithReader(path, storage, (*Directory).readLogUnlessDamaged)
}
