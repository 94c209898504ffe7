package download

// PutOrderedFilesFirst submits picker.Picker.PutOrderedFilesFirst to the engine.
func (d *Download) PutOrderedFilesFirst() {
	d.config.Engine.Submit(func() { d.swarm.picker.PutOrderedFilesFirst() })
}
