//go:build unix

// Package buckettest runs a SeaweedFS on loopback for tests.
package buckettest

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"pollen/internal/protocol/changelog/bucket"
	"pollen/internal/testbed/freeport"
)

// The credentials of every Server.
const (
	AccessKeyID     = "pollen-test"
	SecretAccessKey = "pollen-test-secret"
)

const (
	bucketName   = "pollen"
	startTimeout = 3 * time.Minute
	identities   = `{"identities": [{"name": "test", "actions": ["Admin", "Read", "Write", "List"], "credentials": [{"accessKey": %q, "secretKey": %q}]}]}`
)

// Server is one SeaweedFS process with one bucket. Kill, Pause, Resume and Restart must not overlap.
type Server struct {
	t         testing.TB
	program   string
	directory string
	arguments []string
	endpoint  string
	process   *exec.Cmd
	logCount  atomic.Int64
}

// Start returns a server that accepts writes, and kills it when t ends. It skips t with -short, and if weed is not installed.
func Start(t testing.TB) *Server {
	t.Helper()
	if testing.Short() {
		t.Skip("SeaweedFS takes 15 s to start")
	}
	program, err := exec.LookPath("weed")
	if err != nil {
		cacheDirectory, _ := os.UserCacheDir() // Without it the next lookup fails.
		if program, err = exec.LookPath(filepath.Join(cacheDirectory, "pollen/seaweedfs/bin/weed")); err != nil {
			t.Skip("weed (SeaweedFS) is not installed")
		}
	}
	s := &Server{t: t, program: program, directory: t.TempDir()}
	s.arguments = []string{
		"-logtostderr", "server", "-dir=.", "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false", "-master.volumeSizeLimitMB=256",
		"-volume.max=32", "-volume.minFreeSpace=0", "-s3", "-s3.config=s3.json", "-s3.port.iceberg=0", "-s3.localSocket=s3.sock", "-filer.localSocket=filer.sock",
	}
	portFlags := []string{"s3.port", "s3.port.grpc", "master.port", "master.port.grpc", "volume.port", "volume.port.grpc", "filer.port", "filer.port.grpc"}
	addresses, err := freeport.FindLoopbackAddresses(len(portFlags))
	s.checkError(err)
	for index, flag := range portFlags {
		_, port, _ := net.SplitHostPort(addresses[index]) // freeport returns valid addresses.
		s.arguments = append(s.arguments, "-"+flag+"="+port)
	}
	s.endpoint = "http://" + addresses[0]
	s.checkError(os.WriteFile(filepath.Join(s.directory, "s3.json"), fmt.Appendf(nil, identities, AccessKeyID, SecretAccessKey), 0o600))
	t.Cleanup(s.Kill)
	s.Restart()
	return s
}

func (s *Server) checkError(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
}

// NewConfig returns the location of an empty log.
func (s *Server) NewConfig() bucket.Config {
	return bucket.Config{URL: fmt.Sprintf("%s/%s/log-%d", s.endpoint, bucketName, s.logCount.Add(1)), AccessKeyID: AccessKeyID, SecretAccessKey: SecretAccessKey}
}

// NewClient returns a client for the requests that a bucket.Storage does not make.
func (s *Server) NewClient() *s3.Client {
	return s3.New(s3.Options{
		BaseEndpoint: &s.endpoint, UsePathStyle: true, Region: "us-east-1", Retryer: aws.NopRetryer{},
		Credentials: aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) {
			return aws.Credentials{AccessKeyID: AccessKeyID, SecretAccessKey: SecretAccessKey}, nil
		}),
	})
}

// PutObject stores data at url, which is below one of NewConfig. With nil it deletes the object.
func (s *Server) PutObject(url string, data []byte) {
	bucket, key := new(bucketName), new(strings.TrimPrefix(url, s.endpoint+"/"+bucketName+"/"))
	var err error
	if data == nil {
		_, err = s.NewClient().DeleteObject(context.Background(), &s3.DeleteObjectInput{Bucket: bucket, Key: key})
	} else {
		_, err = s.NewClient().PutObject(context.Background(), &s3.PutObjectInput{Bucket: bucket, Key: key, Body: bytes.NewReader(data)})
	}
	s.checkError(err)
}

// Kill ends the process with SIGKILL, if it runs.
func (s *Server) Kill() {
	if s.process != nil {
		_ = s.process.Process.Kill() // It may have exited.
		_ = s.process.Wait()         // It reports the signal.
		s.process = nil
	}
}

// Pause stops the process with SIGSTOP.
func (s *Server) Pause() { s.checkError(s.process.Process.Signal(syscall.SIGSTOP)) }

// Resume continues a paused process.
func (s *Server) Resume() { s.checkError(s.process.Process.Signal(syscall.SIGCONT)) }

// Restart starts a killed server with its data, and waits until it accepts writes.
func (s *Server) Restart() {
	s.t.Helper()
	logPath := filepath.Join(s.directory, "weed.log")
	logFile, err := os.Create(logPath)
	s.checkError(err)
	defer logFile.Close()
	process := exec.Command(s.program, s.arguments...)
	process.Dir, process.Stdout, process.Stderr = s.directory, logFile, logFile
	process.Env = []string{"HOME=" + s.directory, "TMPDIR=" + s.directory}
	s.checkError(process.Start())
	s.process = process
	for deadline := time.Now().Add(startTimeout); ; time.Sleep(100 * time.Millisecond) {
		if err = s.tryWrite(); err == nil {
			return
		}
		if time.Now().After(deadline) {
			output, _ := os.ReadFile(logPath) // It only adds detail.
			s.t.Fatalf("SeaweedFS accepts no write after %v: %v\n%s", startTimeout, err, output[max(len(output)-4096, 0):])
		}
	}
}

func (s *Server) tryWrite() error {
	ctx, cancel := context.WithTimeout(s.t.Context(), 10*time.Second)
	defer cancel()
	_, _ = s.NewClient().CreateBucket(ctx, &s3.CreateBucketInput{Bucket: new(bucketName)}) // It exists after the first success.
	storage, err := bucket.New(s.NewConfig())
	if err == nil {
		err = storage.Create(ctx, "ready", []byte("ready"))
	}
	return err
}
