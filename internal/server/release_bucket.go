package server

import (
	"context"
	"net"

	"pollen/internal/origin/budget"
	"pollen/internal/protocol/changelog"
)

// readBucketOnce adds the bucket's new entries to the process's copy, without waiting for pollBucket. It does nothing if the directory names no bucket.
func (p *Process) readBucketOnce(ctx context.Context) error {
	storage, err := p.openBucket(func(conn *net.TCPConn) net.Conn { return p.wrapDownload(conn, budget.Control) })
	if storage == nil {
		return err
	}
	defer storage.CloseIdleConnections()
	ctx, cancel := context.WithTimeout(ctx, shortConfirmationTimeout)
	defer cancel()
	directory := p.config.Directory
	chain, err := changelog.Load(ctx, storage, directory.Catalogs.OperatorKey(), directory.Log.Highest())
	if err != nil {
		return err
	}
	directory.Log.Add(chain)
	return directory.ApplyLog()
}
