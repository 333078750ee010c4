// Usage: transfer.js upload|download BUCKET FILE. The SDK has its default settings.
import { createReadStream, createWriteStream, statSync } from "node:fs";
import { pipeline } from "node:stream/promises";
import { GetObjectCommand, PutObjectCommand, S3Client } from "@aws-sdk/client-s3";
import { Upload } from "@aws-sdk/lib-storage";
import { getSignedUrl } from "@aws-sdk/s3-request-presigner";

const [direction, Bucket, path] = process.argv.slice(2);
if (!process.env.AWS_ENDPOINT_URL) throw new Error("AWS_ENDPOINT_URL is not set");
const client = new S3Client();

if (direction === "upload") {
  // A stream is sent as aws-chunked with a checksum trailer.
  const ContentLength = statSync(path).size;
  await client.send(
    new PutObjectCommand({ Bucket, Key: "stream", Body: createReadStream(path), ContentLength }));
  const params = { Bucket, Key: "multipart", Body: createReadStream(path) };
  await new Upload({ client, params }).done();
  const url = await getSignedUrl(client, new PutObjectCommand({ Bucket, Key: "presigned" }));
  const response = await fetch(url, { method: "PUT", body: "content" });
  if (!response.ok) throw new Error(await response.text());
} else {
  for (const Key of ["stream", "multipart"]) {
    const response = await client.send(new GetObjectCommand({ Bucket, Key }));
    if (!response.ChecksumCRC32) throw new Error(`${Key} has no checksum`);
    await pipeline(response.Body, createWriteStream(`${path}.${Key}`));
  }
}
