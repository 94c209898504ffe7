package peer

// ListWithdrawnFiles returns the paths that the last correction of each open pack has withdrawn.
func (p *Peer) ListWithdrawnFiles() (paths []string) {
	_, states := p.getPackStates()
	for _, state := range states {
		if state.download != nil {
			paths = append(paths, state.download.Store().ListWithdrawnFiles()...)
		}
	}
	return paths
}
