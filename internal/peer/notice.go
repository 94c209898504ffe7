package peer

import "pollen/internal/protocol/catalog"

// Notice is the operator's notice, and what it means for this device.
type Notice struct {
	catalog.Notice
	// IsOutdated means that this build is below MinVersion, which pauses the download.
	IsOutdated bool `json:"outdated,omitempty"`
	// HasEnded is by this device's clock, so nothing that a wrong clock could harm depends on it.
	HasEnded bool `json:"ended,omitempty"`
}

// Notice returns the notice of the current catalog.
func (p *Peer) Notice() Notice {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.getNoticeLocked()
}

func (p *Peer) getNoticeLocked() Notice {
	if p.catalog == nil {
		return Notice{}
	}
	notice := p.catalog.Notice
	return Notice{notice, p.config.Version.IsOlderThan(notice.MinVersion), notice.End != 0 && p.config.Host.WallTime().Unix() >= notice.End}
}
