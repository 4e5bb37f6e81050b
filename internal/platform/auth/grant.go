package auth

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
)

// Grant returns, from a matchmaker's keys, those of the server that has joined with these claims.
// With each goes what checks proofs, and the server's own token.
func (k *Keyring) Grant(server *api.Claims) (granted []*api.Key) {
	for _, own := range k.ring.Load().keys {
		if server.GetRole() == api.Role_ROLE_SITE_CACHE && own.Audience == string(Control) {
			granted = append(granted, &api.Key{Audience: string(Nobody), Id: own.Id, Public: own.public})
		}
		if !slices.Contains(Audiences(server.GetRole()), Audience(own.Audience)) {
			continue
		}
		key := proto.CloneOf(own.Key)
		key.Public, key.Token = own.public, k.signWith(own, Own(server))
		if server.GetRole() == api.Role_ROLE_STORE && own.Audience == string(Store) {
			key.ReceiptSecret = own.signer.receiptSecret(server.GetName())
		}
		granted = append(granted, key)
	}
	return granted
}

// Own returns what a server's token for its peers says. That is revoked with the one that the server joined with.
// A matchmaker's is not: its group says who is a member, and must elect the leader that admits a new token.
func Own(joined *api.Claims) *api.Claims {
	claims := &api.Claims{Role: joined.GetRole(), Name: joined.GetName(), Region: joined.GetRegion(), Site: joined.GetSite()}
	if claims.GetRole() != api.Role_ROLE_MATCHMAKER {
		claims.Id = joined.GetId()
	}
	return claims
}

// Granted returns the server's own token under the audience's oldest key, which a peer accepts even if it has missed
// the newest rotation. A leader of release 0.8 grants none.
func (k *Keyring) Granted(a Audience) string { return k.ring.Load().oldest(a).GetToken() }
