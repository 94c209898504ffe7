package catalogsync

import (
	"context"
	"time"

	"pollen/internal/protocol/catalog"
)

// savedState identifies what a Holder had when it was last saved.
type savedState struct {
	current  *catalog.Catalog
	keyCount int
}

// SaveCatalogs saves each new catalog in stateDirectory until ctx is done.
func (r *Replica) SaveCatalogs(ctx context.Context, stateDirectory string) {
	save := func(*catalog.Catalog) error {
		err := r.SaveNewCatalogs(stateDirectory)
		if err != nil {
			r.Logger.Error("cannot save the catalog", "error", err)
		}
		return err
	}
	r.Catalogs.Follow(ctx, time.Minute, save)
	_ = save(nil) // A catalog that revokes the server's key also ends ctx.
}

// SaveNewCatalogs returns nil once stateDirectory durably has what Catalogs holds now.
func (r *Replica) SaveNewCatalogs(stateDirectory string) error {
	r.saveMutex.Lock()
	defer r.saveMutex.Unlock()
	state := savedState{r.Catalogs.Current(), r.Catalogs.ReleasedKeys().Len()}
	if state == r.saved {
		return nil
	}
	if err := r.Catalogs.SaveRecord(r.Host.FS(), stateDirectory); err != nil {
		return err
	}
	r.saved = state
	return nil
}
