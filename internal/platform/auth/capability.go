package auth

import (
	"bytes"
	"fmt"

	"example.org/tess/api"
)

// For returns the present keys, set to sign capabilities that end with their holder's right: when the
// token behind them is revoked or expires, or its user is banned.
func (k *Keyring) For(holder *api.Claims) *Keyring {
	bound := &Keyring{holder: holder}
	bound.ring.Store(k.ring.Load())
	return bound
}

// endWith has the capability c end with the right of its holder.
func endWith(holder, c *api.Claims) {
	end := holder.GetExpiresMs()
	if holder.GetRole() == api.Role_ROLE_PILOT { // its session is renewed, and its attempts outlast that
		end = holder.GetEndsMs()
	}
	c.Id, c.Name, c.Holder, c.ExpiresMs = holder.GetId(), holder.User(), holder.GetHolder(), earliest(c.GetExpiresMs(), end)
	c.Tenure, c.KeyId, c.Admissions = holder.GetTenure(), holder.GetKeyId(), holder.GetAdmissions()
}

// earliest compares times of which 0 is never.
func earliest(a, b int64) int64 {
	if a == 0 || b == 0 {
		return max(a, b)
	}
	return min(a, b)
}

// Input pairs a file with a capability to read it through the caches until expiresMs (0 is for ever).
func (k *Keyring) Input(file *api.File, expiresMs int64) *api.Input {
	return &api.Input{File: file, Capability: k.Sign(Data, ReadsFile(file, expiresMs))}
}

// ReadsFile is what the capability of an Input says.
func ReadsFile(file *api.File, expiresMs int64) *api.Claims {
	return &api.Claims{Role: api.Role_ROLE_CAPABILITY, FileDigest: file.Digest(), ExpiresMs: expiresMs}
}

// Receipt is the named store's word that it has synced the object.
func (k *Keyring) Receipt(store string, stored *api.Stored) string {
	return k.ReceiptUnder("", store, stored)
}

// ReceiptUnder is a Receipt that stays true for as long as the store reports those holdings.
func (k *Keyring) ReceiptUnder(holdings, store string, stored *api.Stored) string {
	return k.Sign(Store, &api.Claims{Role: api.Role_ROLE_RECEIPT, Name: store, StoredDigest: stored.Digest(), Holdings: holdings, ListBytes: stored.GetListBytes()})
}

// Holders names the stores of an object's first two receipts, which CheckStored must have passed.
func Holders(stored *api.Stored) (stores []string) {
	for _, receipt := range stored.GetReceipts()[:2] {
		claims, _ := Peek(receipt)
		stores = append(stores, claims.GetName())
	}
	return stores
}

// CheckStored returns an error unless stored is the named object and two different stores vouch for it.
func (k *Keyring) CheckStored(stored *api.Stored, object string) error {
	_, err := k.Receipts(stored, object)
	return err
}

// Receipts is CheckStored, and returns what the object's first two receipts say.
func (k *Keyring) Receipts(stored *api.Stored, object string) ([]*api.Claims, error) {
	if stored.GetObject() != object {
		return nil, fmt.Errorf("the receipts are for object %q, not %q", stored.GetObject(), object)
	}
	digest, read := stored.Digest(), make([]*api.Claims, 0, 2)
	for _, receipt := range stored.GetReceipts() {
		claims, err := k.Verify(Store, receipt)
		if err != nil {
			return nil, fmt.Errorf("receipt for %s: %w", object, err)
		}
		if claims.Role != api.Role_ROLE_RECEIPT || !bytes.Equal(claims.StoredDigest, digest) {
			return nil, fmt.Errorf("a receipt is not for this content of %s", object)
		}
		if n := len(read); n > 0 && read[n-1].Name != "" && claims.Name != read[n-1].Name {
			return append(read, claims)[:2], nil
		}
		read = append(read, claims)
	}
	return nil, fmt.Errorf("%s has receipts from fewer than two stores", object)
}
