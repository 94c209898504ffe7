package disk

// ReadDataVersion implements FS. Windows needs none, because no attribute changes a file's Info.
func (OS) ReadDataVersion(string) DataVersion { return DataVersion{} }
