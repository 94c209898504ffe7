package shop

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	"golang.org/x/net/netutil"
)

const (
	maxConnectionCount = 4096
	maxHeaderSize      = 8 << 10
	readTimeout        = 10 * time.Second
	idleTimeout        = 2 * time.Minute
	// certificateInterval is how often the files of a Certificate are read, so that a renewal needs no restart.
	certificateInterval = time.Minute
)

// Certificate is a TLS certificate in two PEM files. It is safe for concurrent use.
type Certificate struct {
	certificatePath, keyPath string

	mutex    sync.Mutex
	loaded   *tls.Certificate
	loadTime time.Time
}

// LoadCertificate reads the chain at certificatePath and its key at keyPath.
func LoadCertificate(certificatePath, keyPath string) (*Certificate, error) {
	certificate := &Certificate{certificatePath: certificatePath, keyPath: keyPath}
	_, err := certificate.getCurrent(nil)
	return certificate, err
}

// getCurrent keeps the former certificate while the files are unusable, as between the writes of a renewal.
func (c *Certificate) getCurrent(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if time.Since(c.loadTime) > certificateInterval {
		loaded, err := tls.LoadX509KeyPair(c.certificatePath, c.keyPath)
		if c.loadTime = time.Now(); err == nil {
			c.loaded = &loaded
		} else if c.loaded == nil {
			return nil, fmt.Errorf("load the TLS certificate %s with the key %s: %w", c.certificatePath, c.keyPath, err)
		}
	}
	return c.loaded, nil
}

// Serve answers on listener until ctx is done, with TLS unless certificate is nil. Requests that have arrived by then are answered.
func (s *Service) Serve(ctx context.Context, listener net.Listener, certificate *Certificate) (err error) {
	server := &http.Server{
		Handler: s.Handler(), MaxHeaderBytes: maxHeaderSize, ReadTimeout: readTimeout, WriteTimeout: readTimeout + 2*requestTimeout, IdleTimeout: idleTimeout,
		ErrorLog: slog.NewLogLogger(s.config.Logger.Handler(), slog.LevelDebug),
	}
	failures := make(chan error, 1)
	go func() {
		if listener := netutil.LimitListener(listener, maxConnectionCount); certificate == nil {
			failures <- server.Serve(listener)
		} else {
			server.TLSConfig = &tls.Config{MinVersion: tls.VersionTLS12, GetCertificate: certificate.getCurrent}
			failures <- server.ServeTLS(listener, "", "")
		}
	}()
	select {
	case err = <-failures:
		return fmt.Errorf("serve the shop's API on %s: %w", listener.Addr(), errors.Join(err, server.Close()))
	case <-ctx.Done():
	}
	shutdownContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), requestTimeout)
	defer cancel()
	_ = server.Shutdown(shutdownContext) // Close ends the rest.
	err = server.Close()
	if serveErr := <-failures; !errors.Is(serveErr, http.ErrServerClosed) {
		return errors.Join(serveErr, err)
	}
	return err
}
