//go:build !race && linux

package rpc

func annotateSend() {}

func annotateReceive() {}
