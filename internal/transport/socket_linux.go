package transport

import "golang.org/x/sys/unix"

func acknowledged(fd int) bool {
	info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
	return err == nil && info.Retransmits == 0 && info.Backoff == 0
}
