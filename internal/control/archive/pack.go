package archive

import (
	"bytes"
	"compress/gzip"
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"errors"
	"io"

	"google.golang.org/protobuf/proto"

	"example.org/tess/internal/control/queue"
)

// member carries the format in its name.
const member = "jobs.v1"

func sealer(key []byte) (cipher.AEAD, error) {
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, err
	}
	return cipher.NewGCMWithRandomNonce(block)
}

// pack seals records with a key of their own.
func pack(records *queue.JobRecords) (sealed, key []byte, _ error) {
	plain, err := proto.Marshal(records)
	if err != nil {
		return nil, nil, err
	}
	var zipped bytes.Buffer
	zip := gzip.NewWriter(&zipped)
	_, err = zip.Write(plain)
	key = make([]byte, 32)
	rand.Read(key)
	aead, unkeyed := sealer(key)
	if err := errors.Join(err, zip.Close(), unkeyed); err != nil {
		return nil, nil, err
	}
	return aead.Seal(nil, nil, zipped.Bytes(), nil), key, nil
}

func unpack(sealed, key []byte) (*queue.JobRecords, error) {
	aead, err := sealer(key)
	if err != nil {
		return nil, err
	}
	zipped, err := aead.Open(nil, nil, sealed, nil)
	if err != nil {
		return nil, err
	}
	zip, err := gzip.NewReader(bytes.NewReader(zipped))
	if err != nil {
		return nil, err
	}
	plain, err := io.ReadAll(zip)
	if err != nil {
		return nil, err
	}
	records := &queue.JobRecords{}
	return records, proto.Unmarshal(plain, records)
}
