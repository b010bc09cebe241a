package config

import (
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"strings"
)

// The accounts that `cascade init` creates, one for each role.
const (
	DefaultOperator      = "admin"
	DefaultViewer        = "viewer"
	DefaultUser          = "application"
	DefaultReadWriteUser = "maintenance"
	DefaultReadOnlyUser  = "reporting"
)

// GetPasswordPath returns the file in which GenerateAccount stores a password.
func GetPasswordPath(clusterDirectory, accountName string) string {
	return filepath.Join(clusterDirectory, "passwords", accountName)
}

// GenerateAccount returns an account with a random password, which it stores
// at GetPasswordPath.
func GenerateAccount(clusterDirectory, name string, role AccountRole) (Account, error) {
	path, password := GetPasswordPath(clusterDirectory, name), rand.Text()
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return Account{}, err
	}
	return Account{Name: name, Role: role, PasswordSHA256: HashPassword(password)}, os.WriteFile(path, []byte(password+"\n"), 0o600)
}

// ReadPassword returns the contents of the file at path without its line ending.
func ReadPassword(path string) (string, error) {
	contents, err := os.ReadFile(path)
	if err != nil {
		return "", fmt.Errorf("read password: %w", err)
	}
	return strings.TrimRight(string(contents), "\r\n"), nil
}
