package server

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync/atomic"
	"time"

	"pollen/internal/exchange/catalogsync"
	"pollen/internal/operator"
	"pollen/internal/origin/budget"
	"pollen/internal/platform/wait"
	"pollen/internal/protocol/changelog"
	"pollen/internal/protocol/changelog/bucket"
)

const (
	// bucketStartTimeout is the most that a silent bucket delays the start of a server that has a copy of the log.
	bucketStartTimeout = 2 * time.Second
	minPollInterval    = time.Second
	// pollBytes is about what a poll sends on average, with its packets' headers. A request takes 1000 bytes, and changelog.Reload makes three.
	pollBytes = 1200
	// Before the limiter runs, each written byte is charged twice, and each read one with 1/acknowledgementDivisor.
	acknowledgementDivisor = 16
)

// openBucket returns nil if the operator directory names no bucket.
func (p *Process) openBucket(wrapConn func(*net.TCPConn) net.Conn) (*bucket.Storage, error) {
	storage, err := operator.OpenStorage(p.config.Directory.Path)
	remote, isBucket := storage.(*bucket.Storage)
	if !isBucket {
		return remote, err
	}
	setDialer(remote, wrapConn)
	return remote, nil
}

func setDialer(storage *bucket.Storage, wrapConn func(*net.TCPConn) net.Conn) {
	storage.SetDialer(func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return wrapConn(conn.(*net.TCPConn)), nil
	})
}

// readBucket adds what storage has after p.bucketChain to the process's copy. With shouldReload it also notices that storage has lost or replaced entries.
func (p *Process) readBucket(ctx context.Context, storage *bucket.Storage, shouldReload bool) error {
	directory, load, checkTime := p.config.Directory, changelog.Load, p.config.Host.LocalTime()
	if shouldReload {
		load = changelog.Reload
	}
	if own := directory.Log.Highest(); own != nil && own != p.bucketChain { // What a copy or a command has brought need not be read again.
		if isStored, err := changelog.HasHead(ctx, storage, own); err != nil {
			return err
		} else if isStored {
			p.bucketChain = own
		}
	}
	chain, err := load(ctx, storage, directory.Catalogs.OperatorKey(), p.bucketChain)
	if errors.Is(err, changelog.ErrInvalid) {
		p.bucketChain = nil // The bucket may have been replaced.
	}
	if err != nil {
		return err
	}
	p.bucketChain = chain
	directory.Log.Add(chain)
	if err = directory.ApplyLog(); err == nil && chain != nil {
		p.replica.RecordCurrent(checkTime, 0)
	}
	return err
}

// countingConn adds an upper bound on what it has sent to sentBytes.
type countingConn struct {
	net.Conn
	sentBytes *atomic.Int64
}

func (c countingConn) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	c.sentBytes.Add(int64(count / acknowledgementDivisor))
	return count, err
}

func (c countingConn) Write(data []byte) (int, error) {
	c.sentBytes.Add(2 * int64(len(data)))
	return c.Conn.Write(data)
}

// catchUp takes the log from the state directories, the other servers and the bucket. It returns about what that has sent, in bytes.
func (p *Process) catchUp(ctx context.Context, stateDirectories []string) (sentBytes int, err error) {
	directory := p.config.Directory
	var bucketBytes atomic.Int64
	storage, err := p.openBucket(func(conn *net.TCPConn) net.Conn { return countingConn{conn, &bucketBytes} })
	if err == nil {
		err = p.replica.CatchUp(ctx, directory.ServerKey(), stateDirectories)
	}
	if err != nil {
		return 0, err
	}
	cause := errors.New(`give it the directory that "pollen key issue" writes, or bucket.toml`)
	if storage != nil {
		defer storage.CloseIdleConnections()
		readContext, cancel := ctx, func() {}
		if directory.Log.Highest() != nil {
			readContext, cancel = context.WithTimeout(ctx, bucketStartTimeout)
		}
		defer cancel()
		former := directory.Catalog()
		if cause = p.readBucket(readContext, storage, true); cause != nil {
			p.config.Logger.Warn("starting without the bucket", "error", cause)
		} else if cause = fmt.Errorf("%v is empty", storage); directory.Catalog() != former {
			err = p.replica.CatchUp(ctx, directory.ServerKey(), nil) // The bucket may list other servers.
		}
	}
	if err == nil && directory.Catalog() == nil {
		err = fmt.Errorf("this server has neither a change log nor a catalog: %w", cause)
	} else if err == nil && directory.CheckCaughtUp() != nil {
		p.config.Logger.Warn(`this server answers no member until another server, the bucket or "pollen apply" has given it the change log`)
	}
	return int(bucketBytes.Load()) + p.replica.EstimateRoundBytes(), err
}

// pollBucket follows the bucket, from the moment that the directory names one, until ctx is done. Nothing else waits for it.
func (p *Process) pollBucket(ctx context.Context) {
	var storage *bucket.Storage
	var err error
	for pollCount := 1; wait.Sleep(ctx, max(minPollInterval, catalogsync.ComputePause(p.config.Directory.Catalog(), pollBytes, catalogsync.BudgetShare))); pollCount++ {
		wasFailing := err != nil
		if storage == nil {
			storage, err = p.openBucket(func(conn *net.TCPConn) net.Conn { return p.wrapDownload(conn, budget.Control) })
		}
		if storage != nil && p.findStopCause() == nil {
			err = p.readBucket(ctx, storage, wasFailing || pollCount%changelog.PollsPerReload == 0)
		}
		if err != nil && !wasFailing && ctx.Err() == nil {
			p.config.Logger.Warn("cannot read the bucket, so changes arrive only from commands and other servers", "error", err)
		}
	}
	if storage != nil {
		storage.CloseIdleConnections()
	}
}
