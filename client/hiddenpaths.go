package client

import (
	"bytes"
	"context"
	"crypto/aes"
	"crypto/cipher"
	"encoding/base64"
	"strings"

	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/data/filetree"
)

// hiddenMark stands on both sides of the encrypted start of an origin. That is no full path, so whoever cannot open it goes by names.
const hiddenMark = "?"

// A pathKey hides one user's local folders from the others who may read a task's files.
type pathKey struct {
	aead   cipher.AEAD
	hidden map[string]string // by start, so that a list of files still compresses
}

func (c *Client) pathKey(ctx context.Context) (*pathKey, error) {
	key, err := api.NewSecretsClient(c.Connect()).GetPathKey(ctx, new(api.GetPathKeyRequest))
	if err != nil {
		return nil, err
	}
	block, err := aes.NewCipher(key.GetSecret())
	if err != nil {
		return nil, err
	}
	aead, err := cipher.NewGCMWithRandomNonce(block)
	return &pathKey{aead, map[string]string{}}, err
}

// hideAll returns copies of a bundle and of its base, if any, with their origins hidden.
func (k *pathKey) hideAll(t *tree, base *storedTree) (*tree, *storedTree) {
	hidden := t.clone()
	for _, e := range hidden.entries {
		k.hide(e.Entry)
	}
	hidden.earlier = map[string]*filetree.Entry{}
	for name, e := range t.earlier {
		hidden.earlier[name] = proto.CloneOf(e)
		k.hide(hidden.earlier[name])
	}
	if base != nil {
		base = &storedTree{proto.CloneOf(base.index), base.packs}
		for _, e := range base.index.GetEntries() {
			k.hide(e)
		}
	}
	return hidden, base
}

// hide encrypts an origin, except for an end that only repeats the entry's name.
func (k *pathKey) hide(e *filetree.Entry) {
	origin, end := string(e.GetOrigin()), "/"+e.Path()
	if origin == "" || strings.HasPrefix(origin, hiddenMark) {
		return
	}
	for !strings.HasSuffix(origin, end) {
		end = strings.TrimLeftFunc(end[1:], func(r rune) bool { return r != '/' })
	}
	start := strings.TrimSuffix(origin, end)
	if k.hidden[start] == "" {
		k.hidden[start] = hiddenMark + base64.RawURLEncoding.EncodeToString(k.aead.Seal(nil, nil, []byte(start), nil)) + hiddenMark
	}
	e.Origin = []byte(k.hidden[start] + end)
}

// revealAll restores the origins that this key has hidden, and leaves those of other users.
func (k *pathKey) revealAll(entries map[string]*filetree.Entry) {
	for _, e := range entries {
		parts := bytes.SplitN(e.GetOrigin(), []byte(hiddenMark), 3)
		if len(parts) < 3 || len(parts[0]) > 0 {
			continue
		}
		sealed, _ := base64.RawURLEncoding.AppendDecode(nil, parts[1]) // a damaged one does not open
		if start, err := k.aead.Open(nil, nil, sealed, nil); err == nil {
			e.Origin = append(start, parts[2]...)
		}
	}
}
