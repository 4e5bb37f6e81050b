package auth

import (
	"bytes"
	"fmt"

	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
)

// For returns the present keys, set to sign capabilities that end with their holder's right: when the
// token behind them is revoked or expires, or its user is banned.
func (k *Keyring) For(holder *api.Claims) *Keyring {
	bound := &Keyring{holder: holder}
	bound.ring.Store(k.ring.Load())
	return bound
}

func madeFor(holder, capability *api.Claims) *api.Claims {
	end := holder.GetExpiresMs()
	if holder.GetRole() == api.Role_ROLE_PILOT { // its session is renewed, and its attempts outlast that
		end = holder.GetEndsMs()
	}
	c := proto.CloneOf(capability)
	c.Id, c.Name, c.Holder, c.ExpiresMs = holder.GetId(), holder.User(), holder.GetHolder(), earliest(c.GetExpiresMs(), end)
	c.Tenure, c.KeyId, c.Admissions = holder.GetTenure(), holder.GetKeyId(), holder.GetAdmissions()
	return c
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

// ListBytes returns the size of an object's manifest by its first two receipts, which CheckStored must have passed.
func ListBytes(stored *api.Stored) (size int64) {
	for _, receipt := range stored.GetReceipts()[:2] {
		claims, _ := Peek(receipt)
		size = max(size, claims.GetListBytes())
	}
	return size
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
