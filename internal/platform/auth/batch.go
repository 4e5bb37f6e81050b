package auth

import (
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
)

// A Batch makes tokens that share signatures. It suits one goroutine.
type Batch struct {
	ring   *keySet
	holder *api.Claims
	drafts []draft
}

// A draft is a token that lacks its proof.
type draft struct {
	to     *string
	key    *key
	claims *api.Claims
	body   []byte
}

// Batch signs with the keys that are the newest now.
func (k *Keyring) Batch() *Batch { return &Batch{ring: k.ring.Load(), holder: k.holder} }

// Sign is Keyring.Sign, and sets the token by the time that Flush returns.
func (b *Batch) Sign(to *string, a Audience, claims *api.Claims) {
	b.add(to, b.ring.keys[slices.IndexFunc(b.ring.keys, func(k *key) bool { return k.Audience == string(a) })], claims)
}

func (b *Batch) add(to *string, k *key, claims *api.Claims) {
	if b.holder != nil {
		claims = madeFor(b.holder, claims)
	}
	if claims.GetRole() == api.Role_ROLE_PILOT && claims.GetKeyId() == 0 { // a relay would fill it in, after the seal
		claims = proto.CloneOf(claims)
		claims.KeyId = k.Id
	}
	d := draft{to, k, claims, appendClaims(binary.BigEndian.AppendUint32(make([]byte, 0, 384), k.Id), claims)}
	switch {
	case claims.GetRole() == api.Role_ROLE_RECEIPT:
		d.finish(&api.Proof{Seal: k.sealReceipt(claims.GetName(), d.body)})
	case k.signer == nil || k.Audience == string(Control): // a relay that renews a session leaves its proof as it is
		d.finish(nil)
	default:
		b.drafts = append(b.drafts, d)
	}
}

// Flush sets the tokens that have been asked for. A nil batch has none.
func (b *Batch) Flush() {
	if b == nil {
		return
	}
	for drafts := range slices.Chunk(b.drafts, 1<<mostDepth) {
		leaves, by := make([]digest, len(drafts)), drafts[0].key.signer
		for i, d := range drafts {
			leaves[i] = leaf(d.key.Audience, d.claims, d.body)
		}
		for i, proof := range by.prove(leaves) {
			if claims := drafts[i].claims; claims.GetRole() == api.Role_ROLE_PILOT {
				proof.Seal = by.sealSession(claims, claims.GetOnlyUser())
			}
			drafts[i].finish(proof)
		}
	}
	b.drafts = b.drafts[:0]
}

func (d draft) finish(proof *api.Proof) {
	signed := appendClaims(d.body, &api.Claims{Proof: proof})
	*d.to = tokenPrefix + base64.RawURLEncoding.EncodeToString(d.key.appendMAC(signed, signed))
}

func appendClaims(body []byte, claims *api.Claims) []byte {
	body, err := proto.MarshalOptions{}.MarshalAppend(body, claims)
	if err != nil {
		panic(fmt.Sprintf("auth: claims hold text that is not UTF-8: %v", err))
	}
	return body
}
