package certificate

import (
	"io/fs"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func createAuthority(t *testing.T) *Authority {
	authority, err := NewAuthority(DefaultAuthorityValidity)
	require.NoError(t, err)
	return authority
}

func TestIssuedIdentitySurvivesFiles(t *testing.T) {
	authorityDirectory, nodeDirectory := t.TempDir(), filepath.Join(t.TempDir(), "node")
	require.NoError(t, createAuthority(t).Write(authorityDirectory))
	require.ErrorIs(t, createAuthority(t).Write(authorityDirectory), fs.ErrExist)
	authority, err := LoadAuthority(authorityDirectory)
	require.NoError(t, err)

	for _, identity := range []Identity{
		{Name: "m1", Role: RoleManager},
		{Name: "s1", Role: RoleServer},
		{Name: "operator", Role: RoleAdmin},
		{Name: "render", Role: RoleClient, FileSystems: []string{"show", "a&fs=b", "é #%\xff"}},
	} {
		bundle, err := authority.Issue(identity, DefaultValidity)
		require.NoError(t, err)
		require.NoError(t, bundle.Write(nodeDirectory))
		bundle, err = ReadBundle(nodeDirectory)
		require.NoError(t, err)
		credentials, err := bundle.Parse()
		require.NoError(t, err)
		require.Equal(t, identity, *credentials.Identity)
		require.True(t, credentials.Identity.CanAccessFileSystem("show"))
		require.Equal(t, identity.Role != RoleClient, credentials.Identity.CanAccessFileSystem("b"))
	}
	for _, path := range []string{filepath.Join(authorityDirectory, AuthorityKeyFile), filepath.Join(nodeDirectory, NodeKeyFile)} {
		info, err := os.Stat(path)
		require.NoError(t, err)
		require.Equal(t, fs.FileMode(0o600), info.Mode())
	}
}

func TestFilesWithCRLFAndByteOrderMark(t *testing.T) {
	bundle, err := createAuthority(t).Issue(Identity{Role: RoleClient, FileSystems: []string{AllFileSystems}}, time.Hour)
	require.NoError(t, err)
	for _, text := range []*string{&bundle.Authorities, &bundle.Certificate, &bundle.Key} {
		*text = "\ufeff" + strings.ReplaceAll(*text, "\n", "\r\n") + "\r\n"
	}
	directory := t.TempDir()
	require.NoError(t, bundle.Write(directory))
	bundle, err = ReadBundle(directory)
	require.NoError(t, err)
	credentials, err := bundle.Parse()
	require.NoError(t, err)
	require.True(t, credentials.Identity.CanAccessFileSystem("any"))
}

func TestInvalidRequestsAreRefused(t *testing.T) {
	authority := createAuthority(t)
	for expected, identity := range map[string]Identity{
		"at least one file system": {Role: RoleClient},
		"cannot be limited":        {Role: RoleAdmin, FileSystems: []string{"show"}},
		"is empty":                 {Role: RoleClient, FileSystems: []string{""}},
		"unknown role":             {Role: 9},
	} {
		_, err := authority.Issue(identity, time.Hour)
		require.ErrorContains(t, err, expected)
	}
	_, err := authority.Issue(Identity{Role: RoleAdmin}, 0)
	require.ErrorContains(t, err, "not positive")
	_, err = ParseIdentity(authority.certificate)
	require.ErrorContains(t, err, "expected one that names its role")
}

func TestInvalidBundlesNameTheCause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		valid, err := createAuthority(t).Issue(Identity{Role: RoleServer}, time.Hour)
		require.NoError(t, err)
		other, err := createAuthority(t).Issue(Identity{Role: RoleServer}, time.Hour)
		require.NoError(t, err)
		time.Sleep(time.Minute)
		for expected, bundle := range map[string]Bundle{
			"ca.crt contains no PEM certificate": {"", valid.Certificate, valid.Key},
			"does not match":                     {valid.Authorities, valid.Certificate, other.Key},
			"unknown authority":                  {other.Authorities, valid.Certificate, valid.Key},
		} {
			_, err := bundle.Parse()
			require.ErrorContains(t, err, expected)
		}
		time.Sleep(time.Hour)
		_, err = valid.Parse()
		require.ErrorContains(t, err, "expired")
	})
}

func FuzzDecodeURI(f *testing.F) {
	for _, seed := range []string{"rangefs://v1/client?fs=a&fs=%2A", "rangefs://v1/Manager", "rangefs://v2/admin", "rangefs://v1/client?fs=%"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		uri, err := url.Parse(text)
		if err != nil {
			return
		}
		if identity, err := decodeURI(uri); err == nil {
			decoded, err := decodeURI(identity.encodeURI())
			require.NoError(t, err)
			require.Equal(t, identity, decoded)
		}
	})
}
