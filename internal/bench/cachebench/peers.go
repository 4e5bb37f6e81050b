package cachebench

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
)

// script runs one of the peers' scripts on cores, and returns what stops the server that it started.
func (b *bench) script(ctx context.Context, cores []int, env []string, name, verb, dir string, args ...string) (stop func() error, err error) {
	list := make([]string, len(cores))
	for i, core := range cores {
		list[i] = strconv.Itoa(core)
	}
	run := func(ctx context.Context, args ...string) error {
		cmd := exec.CommandContext(ctx, "taskset", append([]string{"-c", strings.Join(list, ","), filepath.Join(b.Scripts, name)}, args...)...)
		cmd.Env, cmd.Stdout, cmd.Stderr = append(os.Environ(), env...), os.Stderr, os.Stderr
		if err := cmd.Run(); err != nil {
			return fmt.Errorf("%s %s: %w", name, args[0], err)
		}
		return nil
	}
	stop = func() error { return run(context.WithoutCancel(ctx), "down", dir) }
	return stop, run(ctx, append([]string{verb, dir}, args...)...)
}

// freePorts returns the first of two ports in a row that are free on 127.0.0.1, where the scripts listen.
func freePorts(ctx context.Context) (port int, err error) {
	var config net.ListenConfig
	for range 100 {
		var first, second net.Listener
		if first, err = config.Listen(ctx, "tcp", "127.0.0.1:0"); err != nil {
			break
		}
		port = first.Addr().(*net.TCPAddr).Port
		second, err = config.Listen(ctx, "tcp", fmt.Sprint("127.0.0.1:", port+1))
		first.Close()
		if err == nil {
			return port, second.Close()
		}
	}
	return 0, err
}

func (b *bench) withXCache(ctx context.Context, name string, checking bool, use func(server) error) (err error) {
	port, err := freePorts(ctx)
	if err != nil {
		return err
	}
	originDir, dir := filepath.Join(b.dir, name+"-origin"), filepath.Join(b.dir, name)
	var env []string
	if os.Getenv("XROOTD_PREFIX") == "" {
		env = append(env, "XROOTD_PREFIX="+filepath.Join(b.dir, "xrootd")) // installed once for all
	}
	stopOrigin, err := b.script(ctx, b.cores[b.Cores:], env, "xcache.sh", "origin", originDir, b.archive(), strconv.Itoa(port+1))
	defer func() { err = errors.Join(err, stopOrigin()) }()
	if err != nil {
		return err
	}
	if checking {
		env = append(env, "CSCHK=cache net")
	}
	stop, err := b.script(ctx, b.cores[:b.Cores], env, "xcache.sh", "up", dir, fmt.Sprintf("root://127.0.0.1:%d", port+1), strconv.Itoa(port))
	defer func() { err = errors.Join(err, stop()) }()
	if err != nil {
		return err
	}
	return withHTTPS(dir, port, use)
}

func (b *bench) withNginx(ctx context.Context, use func(server) error) (err error) {
	port, err := freePorts(ctx)
	if err != nil {
		return err
	}
	origin := httptest.NewServer(http.FileServer(http.Dir(b.archive())))
	defer origin.Close()
	dir := filepath.Join(b.dir, "nginx")
	env := []string{fmt.Sprint("WORKERS=", b.Cores), fmt.Sprint("MAX_SIZE=", 2*b.DataBytes)}
	stop, err := b.script(ctx, b.cores[:b.Cores], env, "nginx-cache.sh", "up", dir, origin.URL, strconv.Itoa(port))
	defer func() { err = errors.Join(err, stop()) }()
	if err != nil {
		return err
	}
	return withHTTPS(dir, port+1, use)
}

// withHTTPS describes the peer that a script has started in dir.
func withHTTPS(dir string, port int, use func(server) error) error {
	certificate, err := os.ReadFile(filepath.Join(dir, "cert.pem"))
	if err != nil {
		return err
	}
	pidText, err := os.ReadFile(filepath.Join(dir, "pid"))
	if err != nil {
		return err
	}
	pid, err := strconv.Atoi(strings.TrimSpace(string(pidText)))
	if err != nil {
		return err
	}
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(certificate)
	client := &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}, MaxIdleConnsPerHost: 4096, DisableCompression: true}}
	defer client.CloseIdleConnections()
	buffers := sync.Pool{New: func() any { return new([256 << 10]byte) }}
	return use(server{pid: pid, stored: filepath.Join(dir, "cache"), read: func(ctx context.Context, w io.Writer, file int, offset, length int64) error {
		req, err := http.NewRequestWithContext(ctx, http.MethodGet, fmt.Sprintf("https://127.0.0.1:%d/%s", port, fileName(file)), nil)
		if err != nil {
			return err
		}
		if length < servedFileSize {
			req.Header.Set("Range", fmt.Sprintf("bytes=%d-%d", offset, offset+length-1))
		}
		resp, err := client.Do(req)
		if err != nil {
			return err
		}
		defer resp.Body.Close()
		buf := buffers.Get().(*[256 << 10]byte)
		defer buffers.Put(buf)
		n, err := io.CopyBuffer(w, resp.Body, buf[:])
		if err == nil && (n != length || resp.StatusCode/100 != 2) {
			err = fmt.Errorf("got %s with %d bytes, want %d", resp.Status, n, length)
		}
		return err
	}})
}
