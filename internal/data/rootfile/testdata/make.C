// Writes the files in this folder: root -l -b -q make.C
#include <ROOT/RNTupleModel.hxx>
#include <ROOT/RNTupleWriter.hxx>

void fill(const char *name, std::initializer_list<int> cycles)
{
   TTree tree(name, "");
   std::vector<float> x{1, 2};
   tree.Branch("x", &x);
   for (int entries : cycles) {
      while (tree.GetEntries() < entries)
         tree.Fill();
      tree.Write();
   }
}

void make()
{
   for (auto [name, compression] : std::map<std::string, int>{{"none", 0}, {"zlib", 101}, {"lzma", 207}, {"lz4", 404}, {"zstd", 505}}) {
      TFile file((name + ".root").c_str(), "RECREATE", "", compression);
      file.SetBit(TFile::kReproducible);
      fill("Events", {10, 100});
      fill("Empty", {0});
      TNtuple tuple("Tuple", "", "x");
      tuple.Fill(1);
      tuple.Write();
      TNamed("Note", "").Write();
      auto model = ROOT::RNTupleModel::Create();
      model->MakeField<float>("x");
      ROOT::RNTupleWriteOptions options;
      options.SetCompression(compression);
      auto writer = ROOT::RNTupleWriter::Append(std::move(model), "Columns", file, options);
      for (int i = 1; i <= 250; i++) {
         writer->Fill();
         if (i % 50 == 0)
            writer->CommitCluster(i % 100 == 0);
      }
      writer.reset();
      file.mkdir("deep")->cd();
      fill("Runs", {7});
   }
}
