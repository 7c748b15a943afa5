package mount

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRetryOfRenameDoesNotFailALookupThatMayBeOfTheSource(t *testing.T) {
	require.True(t, mayFailAsTarget("/m/a/g", "/m/g", &lastLookup{name: "g"}))
	require.False(t, mayFailAsTarget("/m/a/g", "/m/g", &lastLookup{name: "g", isRetry: true}))
	require.True(t, mayFailAsTarget("/m/a/f", "/m/g", &lastLookup{name: "g", isRetry: true}))
}
