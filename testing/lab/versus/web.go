package main

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"path/filepath"

	"quorumline.example/quorumline"
)

// Each caller over HTTP keeps a connection of its own.
var web = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 4096}}

// certificates is the folder in which this round's Quorumline cluster was founded, if clients use TLS. etcd is given the same ones.
var certificates string

func useCertificates(folder string) (err error) {
	certificates = folder
	transport := &http.Transport{MaxIdleConnsPerHost: 4096}
	transport.TLSClientConfig, err = quorumline.LoadCredentials(filepath.Join(folder, "root"))
	web.Transport = transport
	return err
}

// clientTLS is nil without certificates.
func clientTLS() *tls.Config {
	if certificates == "" {
		return nil
	}
	return web.Transport.(*http.Transport).TLSClientConfig.Clone()
}

func urlOf(address string) string {
	if certificates == "" {
		return "http://" + address
	}
	return "https://" + address
}

// stream makes a request, and gives the body of a successful response to read.
func stream(ctx context.Context, method, url string, body []byte, read func(io.Reader) error) error {
	request, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(body))
	if err != nil {
		return err
	}
	response, err := web.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		reason, _ := io.ReadAll(io.LimitReader(response.Body, 1000))
		return fmt.Errorf("%s %s: %s %q", method, url, response.Status, reason)
	}
	return read(response.Body)
}

// fetch decodes the response into answer, unless that is nil.
func fetch(ctx context.Context, method, url string, body []byte, answer any) error {
	return stream(ctx, method, url, body, func(response io.Reader) error {
		whole, err := io.ReadAll(response)
		if err == nil && answer != nil {
			err = json.Unmarshal(whole, answer)
		}
		return err
	})
}
