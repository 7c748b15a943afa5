package main

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
)

func TestReplacementWithEffectIsNotUnavailable(t *testing.T) {
	for _, renameError := range []error{nil, client.ErrUnavailable} {
		err := combineReplacementErrors("/temporary", renameError, client.ErrUnavailable)
		require.ErrorIs(t, err, client.ErrUnknownOutcome)
		require.NotErrorIs(t, err, client.ErrUnavailable)
	}
	require.ErrorIs(t, combineReplacementErrors("/temporary", client.ErrUnavailable, nil), client.ErrUnavailable)
	require.NoError(t, combineReplacementErrors("/temporary", nil, syscall.ENOENT))
}
