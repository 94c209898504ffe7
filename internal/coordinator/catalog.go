package coordinator

import "pollen/internal/wire"

// acceptDocument passes a catalog to Config.Catalogs, which also keeps one that
// conflicts, and from which followCatalog copies the current one to the board.
func (c *Coordinator) acceptDocument(document *wire.Document) error {
	if document.Kind != wire.CatalogDocument {
		return c.board.Accept(document)
	}
	_, err := c.config.Catalogs.Accept(document.Data)
	return err
}

// takeCatalogStatusLocked returns the current status unless the member has had it.
func (s *session) takeCatalogStatusLocked() []wire.Message {
	content := wire.ContentID(s.catalogs.Current().ContentID())
	if s.catalogStatus != nil && s.catalogStatus.Content == content {
		return nil
	}
	s.catalogStatus = &wire.CatalogStatus{Content: content}
	return []wire.Message{s.catalogStatus}
}
