// Package externalstorage reads and writes the files of Backup and Download, in a directory or an S3 bucket.
//
// A request names its storage, so an AllowList decides what it can reach. The package uses no credentials,
// proxy or configuration of the machine, and follows no redirect. See docs/operators/security.md.
//
//   - An absolute directory. Allows: It and its subdirectories. Never: A path with ".."; a symbolic link that
//     is absolute or leads out of the request's directory; reading a device or a pipe.
//   - https://HOST[:PORT]/BUCKET[/PREFIX], or http://. Allows: That scheme, host, port and bucket, and the
//     keys below the prefix. Never: A redirect, a proxy, a virtual host, or a key with a "." or ".." element.
//
// HTTPS endpoints are verified with the system's CAs. Files are created with the mode 0640.
package externalstorage
