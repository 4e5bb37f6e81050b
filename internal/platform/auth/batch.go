package auth

import (
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
)

// A Batch makes tokens that share signatures. It suits one goroutine.
type Batch struct {
	// Apart is for tokens that different servers will be shown. It makes each 43 bytes longer, so that none leads to another.
	Apart bool

	ring   *keySet
	holder *api.Claims
	drafts []draft
	// Both are used again, since a leader makes several tokens for each job.
	bodies []byte // of the drafts
	token  []byte // the one being finished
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

// Sign is Keyring.Sign, and sets the token by the time that Flush returns. It may change the claims.
func (b *Batch) Sign(to *string, a Audience, claims *api.Claims) {
	b.add(to, b.ring.keys[slices.IndexFunc(b.ring.keys, func(k *key) bool { return k.Audience == string(a) })], claims)
}

func (b *Batch) add(to *string, k *key, claims *api.Claims) {
	if b.holder != nil {
		endWith(b.holder, claims)
	}
	if claims.GetRole() == api.Role_ROLE_PILOT && claims.GetKeyId() == 0 { // a relay would fill it in, after the seal
		claims.KeyId = k.Id
	}
	start := len(b.bodies)
	b.bodies = appendClaims(binary.BigEndian.AppendUint32(b.bodies, k.Id), claims)
	d := draft{to, k, claims, b.bodies[start:]}
	switch {
	case claims.GetRole() == api.Role_ROLE_RECEIPT:
		b.finish(d, &api.Proof{Seal: k.sealReceipt(claims.GetName(), d.body)})
	case k.signer == nil || k.Audience == string(Control): // a relay that renews a session leaves its proof as it is
		b.finish(d, nil)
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
		for i, proof := range by.prove(leaves, b.Apart) {
			if claims := drafts[i].claims; claims.GetRole() == api.Role_ROLE_PILOT {
				proof.Seal = by.sealSession(claims, claims.GetOnlyUser())
			}
			b.finish(drafts[i], proof)
		}
	}
	b.drafts, b.bodies = b.drafts[:0], b.bodies[:0]
}

func (b *Batch) finish(d draft, proof *api.Proof) {
	t := append(b.token[:0], d.body...)
	if proof != nil {
		t = appendClaims(protowire.AppendVarint(protowire.AppendTag(t, proofField, protowire.BytesType), uint64(proto.Size(proof))), proof)
	}
	raw := d.key.appendMAC(t, t)
	b.token = base64.RawURLEncoding.AppendEncode(append(raw, tokenPrefix...), raw)
	*d.to = string(b.token[len(raw):])
}

// proofField is the number of Claims.proof.
const proofField = 670

// proofSize is how many bytes a proof adds to a token's body.
func proofSize(proof *api.Proof) int {
	if proof == nil {
		return 0
	}
	return protowire.SizeTag(proofField) + protowire.SizeBytes(proto.Size(proof))
}

func appendClaims(body []byte, claims proto.Message) []byte {
	body, err := proto.MarshalOptions{}.MarshalAppend(body, claims)
	if err != nil {
		panic(fmt.Sprintf("auth: claims hold text that is not UTF-8: %v", err))
	}
	return body
}
