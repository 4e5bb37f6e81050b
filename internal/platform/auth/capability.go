package auth

import (
	"bytes"
	"fmt"

	"example.org/tess/api"
)

// Input pairs a file with a capability to read it through the caches until expiresMs (0 is for ever).
func (k *Keyring) Input(file *api.File, expiresMs int64) *api.Input {
	claims := &api.Claims{Role: api.Role_ROLE_CAPABILITY, FileDigest: file.Digest(), ExpiresMs: expiresMs}
	return &api.Input{File: file, Capability: k.Sign(Data, claims)}
}

// Receipt is the named store's word that it has synced the object.
func (k *Keyring) Receipt(store string, stored *api.Stored) string {
	return k.ReceiptUnder("", store, stored)
}

// ReceiptUnder is a Receipt that stays true for as long as the store reports those holdings.
func (k *Keyring) ReceiptUnder(holdings, store string, stored *api.Stored) string {
	return k.Sign(Store, &api.Claims{Role: api.Role_ROLE_RECEIPT, Name: store, StoredDigest: stored.Digest(), Holdings: holdings})
}

// CheckStored returns an error unless stored is the named object and two different stores vouch for it.
func (k *Keyring) CheckStored(stored *api.Stored, object string) error {
	if stored.GetObject() != object {
		return fmt.Errorf("the receipts are for object %q, not %q", stored.GetObject(), object)
	}
	digest, first := stored.Digest(), ""
	for _, receipt := range stored.GetReceipts() {
		claims, err := k.Verify(Store, receipt)
		if err != nil {
			return fmt.Errorf("receipt for %s: %w", object, err)
		}
		if claims.Role != api.Role_ROLE_RECEIPT || !bytes.Equal(claims.StoredDigest, digest) {
			return fmt.Errorf("a receipt is not for this content of %s", object)
		}
		if first != "" && claims.Name != first {
			return nil
		}
		first = claims.Name
	}
	return fmt.Errorf("%s has receipts from fewer than two stores", object)
}
